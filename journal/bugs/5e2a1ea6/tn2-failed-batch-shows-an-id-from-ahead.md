# TN2. A batch that fails shows an id that lies ahead

Status: fixed.

An independent test of stopped clocks found it, at 460852e5. It needs no fault. No committed id was out of order.

**The promise.** A sequence's value is above those of every statement that had been answered before its own began (`docs/sequences.md`).

**To repeat it.** Keep a `bigserial` busy on several nodes, so that its values follow the time. Send this as one string, at the leaseholder of `fee` and `acc`.

```sql
BEGIN;
SELECT k FROM fee WHERE k = 1;
UPDATE acc SET v = v + 1 WHERE k = 0;
INSERT INTO e DEFAULT VALUES RETURNING id;
SELECT 1/0;
COMMIT
```

The client gets the id, and then the error. Call `nextval` at another node of that region. The table says how often its value was lower.
A cut lasts for 1.6 s, and is of the first node.

| Build | Nodes in a region | No fault | Five cuts | Five cuts, and ROLLBACK in place of the error |
| --- | --- | --- | --- | --- |
| 460852e5 | 3 | 26 of 47 | 47 of 88 | 0 of 53 |
| 460852e5, two runs | 2 | 0 of 84 | 3 of 88 | 0 of 58 |
| 5e2a1ea6 | 2 | 59 of 79 | 9 of 50 | 0 of 26 |

Recorded runs showed the same when a CHECK failed after the INSERT.

**Cause, from reading.** An exact commit draws ahead of the present. `NextExactly` does not set `Drawing.unsettled`, so `settleDraws` does not wait for that time.
A commit would wait. But a speculative run whose error has been validated sends its answers without one.

**Fix.** An exact draw's time is waited out before the answers too, unless a commit has done that.

**Test.** `TestAnExactIDIsPastWhenItsFailedBatchIsAnswered` in `sql` fails without the fix. It wraps the store in memory so that a draw is exact.
A test of that batch on three real nodes with no delay between them passed without the fix, in 300 tries, and was not kept.
