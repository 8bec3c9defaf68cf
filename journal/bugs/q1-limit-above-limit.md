# Q1. A LIMIT above another LIMIT let too many rows through

Status: fixed.

**How it showed.** `SELECT ... FROM a, LATERAL (... LIMIT 1) e LIMIT 2` returned every row, and a DELETE over such a
subquery deleted them all.

**Cause.** Every operator stops its input with the same error. When two limits ended on one row, the inner took the
outer's error for its own and swallowed it.

**Fix.** `runUntil` swallows the error only if it has made it.

**Test.** `sqltest/testdata/nested_limits.sql`.

**Cost.** None.
