# A window's frame over times of day counted the days of its offset

Status: fixed.

**How it showed.** In a random comparison with PostgreSQL 15. Over a column of type `time`, `RANGE '1 day' PRECEDING`
took in all earlier rows. PostgreSQL takes only the peers.

**Cause.** The time was made an interval, so that it would not wrap round at midnight, and the whole offset was applied
to that. Arithmetic on a time of day ignores days and months.

**Fix.** The planner drops them from the offset.

**Test.** `sqltest/testdata/range_over_times.sql`.

**Cost.** None.
