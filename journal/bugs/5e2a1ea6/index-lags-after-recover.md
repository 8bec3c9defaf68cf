# A transaction that outlived `recover` read an index that lagged its table

Status: fixed. A reading of `recover` suspected it, and a test of the SQL engine showed it. It was not tried on real processes.

**How it showed.** A transaction began, an unsafe recovery lost an index's newest entry, and the transaction then found no row by that index, although the table had one.

**Cause.** A transaction had the catalog mended only when it first confirmed that. So did a statement that then waited for the range to be recovered.

**Fix.** Each confirmation, which comes before a client is told anything, first looks whether the node has heard of another recovery (`Pin.Confirm`).
If so, the statement is planned again, or its transaction fails with `40001`.

**Test.** `TestATransactionThatOutlivesAnUnsafeRecoveryReadsNoIndexThatLags` in `sql` got no row without the fix.

**Cost.** Two atomic loads for each confirmation.

**A lead.** A node that misses the news of a waiver goes by the old catalog until another node has mended it, which each tries at its next poll.
