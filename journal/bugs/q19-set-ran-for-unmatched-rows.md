# Q19, T16. A commuting UPDATE evaluated SET for rows that it did not change

Status: fixed.

**How it showed.** `nextval` or `set_config` in the SET list of an addition ran for a row that did not exist, and three
times for one that had to be locked.

**Cause.** A commuting change is built before its row is seen, and is evaluated again if the row declines it.

**Fix.** An update or an upsert does not commute if its SET list has an effect, or its condition is volatile.
`clock_timestamp`, `random` and random UUIDs have no effect.

**Test.** `sqltest/testdata/effects_once.sql`.

**Cost.** Such an update locks its row, so on a hot row it takes turns. EXPLAIN says why.
