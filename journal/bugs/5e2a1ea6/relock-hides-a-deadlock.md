# Taking a lost advisory lock again could hide a deadlock

Status: fixed. It was found by reading, after a lead that three waits were outside the search for deadlocks. It was not seen on real nodes, and 5e2a1ea6 has no `relock`.

**The leads.** None of the three hangs.

- `lockPastTokens`. On three nodes, A held a session's lock, its leaseholder was killed, A waited for B's row, and B asked for the lock. One of them got `40P01` in all of over 200 tries.
  That took under a second, or 6.4 s if A's UPDATE was sent whole. It then takes 5.4 s with no failure too, as with [other deadlocks on hot rows](../new-hot-rows-pause.md).
- A reservation. Only a lone statement that calls no routine takes one, and a range ends it once anybody has waited for 6 s. That was read.
- An idempotency key. It has no lock, and is read behind prepared records, which never wait. Two transactions under one key that deadlocked on rows got `40P01` and `COMMIT`.

**Cause.** The graph keeps one waiting transaction for each session. `Node.relock` waits in the background under the session's id, until the asker has given the lock back.
If the leaseholder's tick fell into that time, this wait replaced the session's own, and then left none. No probe could pass through the session for the rest of its wait.

**Fix.** A waiter enters itself at each of the leaseholder's answers, and not only at the first.

**Test.** `TestADeadlockIsFoundAfterASessionHasHadTwoWaitsAtOnce` in `kv/txn/waits` fails without the fix.
