# A transaction that outlived `recover` read an index that lagged its table

Status: fixed. A reading of `recover` suspected it, and a test of the SQL engine showed it. It was not tried on real processes.

**How it showed.** A transaction began, an unsafe recovery lost an index's newest entry, and the transaction then found no row by that index, although the table had one.

**Cause.** A transaction had the catalog mended only when it first confirmed that. So did a statement that then waited for the range to be recovered.

**Fix.** Each confirmation, which comes before a client is told anything, first looks whether the node has heard of another recovery (`Pin.Confirm`).
If so, the statement is planned again, or its transaction fails with `40001`.

**Test.** `TestATransactionThatOutlivesAnUnsafeRecoveryReadsNoIndexThatLags` in `sql` got no row without the fix.

**Cost.** Two atomic loads for each confirmation.

## A survivor that missed the news of a waiver

**How it showed.** By reading, and then in a test of one replica. The news was a single message, sent at most twice a second. A survivor that had lost it
went by the old catalog, and so by an index that may lag, until another node had mended that. We did not see it on real processes.

**Fix.** A poll that does without a voter asks every survivor, and now names the order. So each knows of it before any such range serves.
`TestASurvivorHearsOfAWaiverBeforeItAnswersThePoll` in `kv/replica` fails without that. A poll has up to nine bytes more.

**What is left** (read). A node that was missing during `recover` is not polled, and the manual says never to bring one back.
The news of a range whose successor is lost is still a single message.
