# TG1. A poller on a woken machine skips a committed row

Status: fixed. An [independent test of the witnesses](attack-on-witnesses.md) found it.

**How it showed.** Statements after an exclusive lock must see all that had committed when it was granted. A poller read its mark, and then
waited with `FOR UPDATE` behind a slow writer. Its machine stopped with its clock for 0.4 s, and the writer committed meanwhile. The poller
got the lock, saw a higher id without the writer's lower one, and committed. No link was cut.

That took one stop in one run and five in another, with twelve pollers each time. With the clock left running, all 180 polls were right.
If the node had the row's lease and woke cut off, a read after the lock missed the commit in 6 of 6 stops.

**Cause.** `Txn.advance` moves the snapshot up to a `Latest` that was witnessed only when the transaction began. `LOCK TABLE` and advisory
locks ask the witnesses again, and were right.

**Fix.** A lock notes its moment. A snapshot that is taken or renewed after it, and before any write, waits for that moment's witnesses.

**Test.** `sim.TestAWokenPollerSeesWhatWasCommittedBeforeItsLock` and `TestAPollerThatStopsWhileItWaitsForALockSeesItsHoldersCommit` were seen to fail without the fix.

**Cost.** One more trip to the witnesses for such a read.

**Same mistake.**

- `holdShares` and `HoldRows` read the clock between a lock and a draw. After a stop of 600 ms, a sharer could draw from 212 ms before a poller's mark.
  Both now wait for the lock's witnesses. `HoldRows` spares a transaction that has written, since its place keys refuse an old value.
  `sim.TestASharerThatStopsWhileItWaitsForALockDrawsAboveItsHolder` was seen to fail without that. A later stop does no harm, since nobody else has the lock, or else the commit finds it lost.
- `leavePlaces` could take an earlier write of a place key for a later one. It now asks witnesses. That was read, and has no test.
- Six callers of `kv.Now` now confirm the time: a backup's hold, its check of history, a discard, a withheld table, and two for `as_of`. That was read too.
  To the others a lower time is only safer. A feed's stream sends nothing beyond its last claim, so a stop can only delay what it would have sent, as a slow link can.
