# R6, K40. Followers filled their disks to the last byte, and then not even DROP worked

Status: fixed.

**How it showed.** With the lease on a larger disk, inserts went on until three smaller ones had nothing free. Clients
got `40003` and not `53100`, and `DROP TABLE` failed.

**Cause.** Only the leaseholder's own disk was looked at. The log also kept 512 MiB of spare files on a full disk.

**Fix.** A range takes new rows only while a majority of its voters are up and have room, and holds back a follower
that has none (`kv/replica/room.go`). Such a follower would never hear of the DROP or DELETE that could cure it. So it is
offered a snapshot every 20 s, and drops its own copy if the range has been discarded or has shrunk to under half. A full
node deletes its spare log files. It counts as full until it has had room for five seconds: a compaction that did not
fit made it swing several times a second, and each swing let more rows in. Catching up slows down as the room runs
out, and a disk of under 1.3 GB keeps a larger share free, so that the rows in memory can still be flushed.

That first fix stopped a range for good if two followers had been held back past the start of the log, and a third
replica then died: a full disk refused every snapshot. It now takes one that the range is waiting for, as long as half
of its reserve is left.

**Test.** `TestARangeThatNeedsAFullFollowerSendsItASnapshot`, `TestFullFollowersThatMissedASplitHelpToElect`,
`TestWritesAreRefusedWhenMostFollowersDisksAreFull`, `TestAFullFollowerIsSentNoRows` and
`TestAFullFollowerGetsRoomFromADropOrADelete` in `sim`; `TestALogThatIsShortOfRoomKeepsNoSpares` in `disk/raftlog`;
`TestRoomThatComesAndGoesIsNoRoom` in `disk/datadir`; `TestCatchingUpSlowsAsTheRoomRunsOut` in `kv/catchup`.

**Cost.** Availability: with two full disks, the loss of a third replica now gives `53100`, where inserts used to go on
until the reserve was gone. A follower that is then needed is still sent what it missed, room or not. Protocol: a
snapshot's chunk has two more fields.
