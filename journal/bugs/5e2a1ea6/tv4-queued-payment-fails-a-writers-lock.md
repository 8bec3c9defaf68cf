# TV4. A queued payment fails a writer's own LOCK TABLE

Status: partly fixed. [An independent test of the fixes of statements and locks](test-of-statements-and-locks.md) found it, on one node with no fault.
[The fix of TP4](tp4-own-lock-forgets-a-writer.md) misses it. 5e2a1ea6 gives `40001` instead.

**Promise.** Few deadlocks come that PostgreSQL would not have.

**Steps.** A updates row 1. B asks for the table in SHARE mode, and waits. C updates row 1, and waits behind B. A asks for the table in SHARE ROW EXCLUSIVE mode.
A got `40P01` in six runs of eight. All commit in PostgreSQL, and here without C.

**Cause** (read). When B makes way, C gets through the turnstile and waits for A's row. A then waits for C as a user of the table.

**Fix.** B makes way in two steps (`makeWay` in `sql/ordering/locktable.go`). It first gives back the table's lock, and keeps the turnstile. A then queues for the
turnstile, ahead of C since it is older. That is a second deadlock, at which B gives back the turnstile too.

**Cost.** A waits for half a second or a second more.

**What is left** (read). For 4 s after another LOCK TABLE, B takes no turnstile, and C queues at the gate. C can then still get in when B makes way. So it can if A's transaction is
READ ONLY, since its locks are then taken by a younger transaction.

**Test.** `TestAQueuedPaymentDoesNotFailAWritersLockTable` in `server/node`. Without the fix it is a race, and failed in one run of three.
`TestAQueuedPaymentDoesNotFailAWritersLockTableSoonAfterAnother` shows what is left, and is expected to fail. That is a race too: it showed in 4, 18 and 26 of 40 rounds,
and once in none, so the test is skipped when it does not show.

We tried to settle the race by holding A up on a second table until C had got in. A still failed in only 33 of 60 rounds, and did so before it had that table, so while it
waited for B. The cause above is therefore not the whole of it. A's edge to B may outlive B's lock.
