# M5. An UPDATE by key evaluated a volatile condition once for all its rows

Status: fixed.

**How it showed.** `UPDATE tickets ... WHERE id IN (1, 2, 3, 4) AND take_seat()` seated four people and took one seat.

**Cause.** Every condition that did not read the target was moved above the list of keys.

**Fix.** A volatile one stays with the target's rows, and comes after their other conditions. A sibling: a volatile
select list is now computed for the rows that OFFSET skips, as in PostgreSQL.

**Test.** `sqltest/testdata/effects_once.sql`.

**Cost.** None.
