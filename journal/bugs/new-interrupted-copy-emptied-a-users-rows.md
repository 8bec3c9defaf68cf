# An interrupted copy emptied a table of a user's rows

Status: fixed.

**How it showed.** With a subscription disabled in its copy, we deleted one copied row and inserted another. Enabling it lost that row.

**Cause.** The worker compared only the number of rows, and did so in one transaction before it truncated in another.

**Fix.** The copy adds up the commit timestamps of its rows. The truncation's own transaction compares that sum with the table's, so any
insert, update or delete shows. A checksum of the values would have had to know our defaults and conversions.

**Test.** `TestAnInterruptedCopyLeavesAUsersRowsAlone`.

**Cost.** One more read for each chunk of a copy.
