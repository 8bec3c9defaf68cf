# TP2. A LOCK TABLE that waits fails a payment with a deadlock

Status: fixed. An independent test of the fixes of locks, sequences and queries found it. It came with [the fix of KB24](kb24-locks-keep-too-few-out.md), and 5e2a1ea6 gives `40001` instead.

**Promise.** `LOCK TABLE` waits for the writers under way, as in PostgreSQL.

**Steps.** Payment A updates row 1, and payment C takes row 2 `FOR UPDATE`. A waits for row 2. A third session asks for the table in SHARE mode, and waits for A.
C updates row 2, and gets `40P01`. All three commit in PostgreSQL, and both payments do here without the locker.

**Cause** (read). The locker holds the turnstile while it waits for the users, so C waits for it. In PostgreSQL it is only ahead of C in a queue, which the search for deadlocks reorders.

**Fix.** A wait at a turnstile that is part of a deadlock ends (`kv.Courtesy`). The transaction then waits only for the gate, which a locker has once it has the table.
So it goes ahead of a locker that still waits, and that one musters again until it finds nobody new.

**Same mistake.** Within 4 s of another `LOCK TABLE`, C queued for a share of the gate instead. It ended that deadlock by taking A's share away. A sharer that overtakes now leaves other sharers their locks.

**Cost.** A `LOCK TABLE` that has waited asks every node once more. C waits until the deadlock is found, which takes about half a second.

**Test.** `TestAWaitingLockTableFailsNoPayment` and `TestALockerWaitsForAWriterThatHasGoneAheadOfIt` in `server/node`.
