# KB20. A session lost its advisory lock, and was not told

Status: fixed. It was the known limit of [an earlier fix](../k3-two-holders-of-an-advisory-lock.md), and an independent review showed it on real nodes.

**How it showed.** A node that the holder did not use was killed. Another session got the lock, and the first stayed connected until its next statement.

**Cause.** The lock was in the leaseholder's memory. Whoever got it next overwrote the holder's token, without asking whether that session was alive.

**Fix.** A token names its session. Whoever finds one asks that session's node, and gives the lock back unless the token has been given up or the node is not live.
That node then takes the lock again, so that waiters queue, and deadlocks are found. Each node also reads its sessions' tokens every second. It ends a session whose token is gone,
or cannot be read for 10 s (`sql/ordering/holders.go`).

**Test.** `TestASessionKeepsItsLockWhenTheLeaseholderFails` and `TestAnIdleSessionIsEndedOnceItsLockIsTaken` in `sql`. Both fail without the fix.

**Cost.** `pg_advisory_lock` takes one more trip. An outage of over 10 s ends the sessions that hold such locks. A token's row has a second column, and an old token counts as given up.

**What is left.** A paused node cannot tell its client anything, and others cannot tell it from a dead one. So its lock is still taken, and the client hears when the node wakes.
A transaction's lock has no token, which would cost it a commit. It can be lost with the leaseholder as a row's can, and one of the two holders then fails.
