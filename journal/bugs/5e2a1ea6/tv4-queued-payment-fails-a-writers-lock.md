# TV4. A queued payment fails a writer's own LOCK TABLE

Status: open. [An independent test of the fixes of statements and locks](test-of-statements-and-locks.md) found it, on one node with no fault.
[The fix of TP4](tp4-own-lock-forgets-a-writer.md) misses it. 5e2a1ea6 gives `40001` instead.

**Promise.** Few deadlocks come that PostgreSQL would not have.

**Steps.** A updates row 1. B asks for the table in SHARE mode, and waits. C updates row 1, and waits behind B. A asks for the table in SHARE ROW EXCLUSIVE mode.
A got `40P01` in six runs of eight. All commit in PostgreSQL, and here without C.

**Cause** (read). When B makes way, C gets through the turnstile and waits for A's row. A then waits for C as a user of the table.

**Test.** `TestAQueuedPaymentDoesNotFailAWritersLockTable` in `server/node` is expected to fail. No fix has been tried. B would have to hand the turnstile to A ahead of C.
