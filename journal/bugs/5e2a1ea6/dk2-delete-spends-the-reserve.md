# DK2. DELETE on a nearly full disk filled the rest

Status: fixed. Found by an independent test of storage on small file systems.

**How it showed.** An operator deleted rows from a nearly full disk, as the manual advised. The deletions succeeded until no byte
was free. Then DELETE, DROP and reads all failed, for good.

**Cause.** Every deletion was let through, however little was free. It takes room in the log and as a version, and frees none for five minutes.

**Fix.** Each prepare claims its bytes from [the ledger](../../full-disks.md). A large deletion must leave half of the reserve, and a
small one 8 MiB. A node with less than half says `reserve spent`, and a range that needs it for a majority refuses large deletions, and all but 4 MiB of small ones.
A full follower that is not needed is sent no deletions, as it is sent no rows.

**The same mistake.** The collector claims its removals. If they are refused, it merges those that it has written, and goes on
with the room which that gives. New objects of the catalog are refused at the last 4 MiB (`TestNewObjectsDoNotTakeTheRoomThatADropNeeds`).

**Tests.** `TestAFullDiskKeepsRoomForADrop` and `TestAFullFollowerIsSentNoDeletions` in `kv/replica`, and
`TestCollectLeavesTheLastRoomAlone` in `disk/mvcc`, fail without the fix. A disk on which the build of 5e2a1ea6 had stopped was
started with this one. It served its rows, dropped the table, and took rows again 11 s later.

**Cost.** A DELETE on a nearly full disk can fail with `53100`. Nodes tell each other of one more condition, in protocol 24.
