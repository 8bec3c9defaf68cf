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

**Same mistake** (read). `leavePlaces`, `HoldRows` and `holdShares` also read the clock after a lock, and ask no witness themselves. They are unchanged, and no test has tried them.
