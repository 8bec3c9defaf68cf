# SL6. A cancelled batch showed an id before its time

Status: fixed. It was a lead of [an independent test of attestations](test-of-attestations.md), and the fixes of [KB19](kb19-serial-below-an-open-transactions.md) and
[TN2](tn2-failed-batch-shows-an-id-from-ahead.md) missed it.

**How it showed.** Only in a unit test. A batch drew a value, and its next statement was cancelled. The client got the value with no wait, so another node could still draw a lower one.

**Cause.** `settleDraws` waited under the context that a cancel request ends, and ignored the error.

**Fix.** It waits under the connection's context. The lead was of a node that loses its time, which is safe by the code: that wait ends only after 3 s, and a value lies at most 1.2 s ahead.

**Test.** `TestACancelledBatchShowsNoValueBeforeItsTime` in `sql` fails without the fix.

**Cost.** The answer to a cancel request may wait for the value's time.
