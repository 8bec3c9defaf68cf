# TU1. A later transaction of a batch drops the wait for an earlier one's number

Status: fixed. An independent test of the operator's tools found it, at fc9ab64e. The fixes of [TN1](tn1-txid-falls-after-a-cut.md) and
[TN2](tn2-failed-batch-shows-an-id-from-ahead.md) missed it. It needs no fault, and 5e2a1ea6 has it too.

**The promise.** A transaction's number rises with time. A sequence's value is above those of every statement that had been answered before its own began (`docs/sequences.md`).

**To repeat it.** Start five regions, and make `e (id bigserial PRIMARY KEY)`. At each node, send each of these strings in a loop, beside a plain `nextval` and a plain
`txid_current()`. Count the answers that are above one which was asked for afterwards. After 12 s, cut five nodes off in turn, for 1.7 s each.

| The string | 3 nodes in a region | Of those, before any cut | 1 node in a region, two runs |
| --- | --- | --- | --- |
| `BEGIN; SELECT txid_current(); COMMIT; SELECT 1` | 13,209 of 20,053 | 5,125 | 24 of 3,796 |
| `BEGIN; SELECT txid_current(); ROLLBACK; RESET application_name` | 13,337 of 20,145 | 5,156 | 25 of 3,790 |
| `BEGIN; INSERT INTO e DEFAULT VALUES RETURNING id; ROLLBACK; SELECT 1` | 1,583 of 6,773 | 400 | 7 of 2,364 |
| The same without `SELECT 1` | 0 of 4,114 | 0 | 0 of 1,957 |
| `SELECT txid_current()` | 0 of 5,853 | 0 | 0 of 2,183 |

A run with one node in a region, and nothing after the COMMIT or the ROLLBACK, had no such answer.

**Cause, from reading.** The time to wait for is the session's, and `settleDraws` waits only at the end of the batch. `Session.commit` throws that time away if its own
transaction has no number, as "the commit has waited for all else". But a commit has waited only for its own draws, and an empty one for nothing.

**Fix.** As a transaction ends, the session sets aside the time that it has yet to wait for. A commit discards only its own.

**Cost.** One comparison for each transaction. Such a batch waits as it would have without its last transaction.

**Test.** All three cases of `TestALaterCommitKeepsTheWaitForAnEarlierNumber` in `sql` fail without the fix. One is a ROLLBACK inside a DO block.
With two nodes in each region, the steps above then gave no such answer in 21,163. Without the fix they gave 152.
