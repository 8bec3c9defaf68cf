# SKIP LOCKED failed with the error of a row that it did not need

Status: fixed.

**How it showed.** The first job was locked, and a stable function in the filter raised an error for a later one. `LIMIT 1 FOR UPDATE
SKIP LOCKED` gave that error, where PostgreSQL gives the first free job. So one bad job could hold up those ahead of it.

**Cause.** A claim [reads spare rows](../queues.md). It set aside their data exceptions, but not a `RAISE`, nor a subquery's second row.

**Fix.** It sets aside every error but those of the connection, the transaction, the plan or the node. It still fails if the rows
before the bad one are not enough. A routine that raises one of those classes itself still fails the claim.

**Test.** `TestSkipLockedShowsNoErrorOrEffectOfASpareRow`.
