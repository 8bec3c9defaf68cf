# TN1. `txid_current()` falls after a short cut

Status: fixed.

An independent test of stopped clocks found it, at 460852e5. No clock needs to stop.

**The promise.** A transaction's number rises with time (`docs/differences.md`).

**To repeat it.** Start five regions of one node, and run `SELECT txid_current()` in a loop at each. Cut one node off for 1.6 to 1.8 s, eight times.
Compare each number with those that had been answered before it was asked for.

| Build | Cuts | Numbers below an earlier one | The largest fall, as time |
| --- | --- | --- | --- |
| 460852e5, two runs | Yes | 148 of 1,614, and 248 of 1,608 | 1.7 s |
| 460852e5 | No | 0 of 1,859 | |
| 460852e5, with each number inserted into a table | Yes | 0 of 791 | |
| 5e2a1ea6 | Yes | 1,373 of 5,075 | 1.1 s |
| 5e2a1ea6 | No | 1,234 of 4,986 | 24 ms |

**Cause, from reading.** `transactionNumber` makes the number from the node's `Latest`, which delayed replies put up to two seconds ahead.
A commit waits that out. A transaction that writes nothing does not, though `nextval` and `pg_current_wal_lsn()` do.

**Fix.** A batch's answers wait until the number's time is past, as for a drawn id.

**Test.** `TestATransactionsNumberIsPastWhenItIsAnswered` fails without the fix.

**Cost.** Such a statement waits out the clock's uncertainty.
