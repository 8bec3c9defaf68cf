# C6. A TRUNCATE during the first copy hung the copy, and that table of the source

**Found by** an independent test of the connectors.

**How it showed.** The application truncated a table whose turn had not come. The copy never ended, and every query of the table waited.

**Cause.** One connection locked all tables, and waited for the lanes. A lane queued behind the TRUNCATE, which waited for that connection. PostgreSQL could not see the cycle.

**Fix.** Only a connection that is reading a table has a lock on it (`subscription/lock.go`). Each lane checks, under its lock, that the table still has the snapshot's files and name.
If not, the other tables go on, and that one is copied from a newer snapshot. If a round finishes no table, one connection locks one as soon as it has a snapshot, and reads all of it.
`NOWAIT` in the lanes would have ended the cycle too, but the application would still have waited until the table's turn.

**Tests.** `TestTheCopyKeepsNobodyFromATableThatItIsNotReading` was seen to fail without the fix. `TestATableThatIsTruncatedAgainAndAgainIsCopied` guards against the fix's own risk.

**Cost.** Two more queries for each lane, and one more read for each of its commits.

**Leads,** both mended from reading, with no test. A lane of an older snapshot could commit within the same epoch, so each commit now checks its table's plan.
The source now ends a lane's connection that has stalled for a minute, so a paused node keeps no lock. A paused node that only keeps the snapshot still holds back VACUUM.
