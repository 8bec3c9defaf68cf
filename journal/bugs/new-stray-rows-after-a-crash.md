# Rows of a snapshot that a crash broke off keep their space

Status: open.

**How it showed.** In 5 of 300 seeds of a fuzzer that crashes nodes between any two writes, a node ended with rows of keys that
it had no replica for. Not even a DROP of their table removed them.

**Cause.** A snapshot is merged into the rows as it comes, and only memory knows of it until it is whole.

**Fix.** None. Nothing can read those rows, since a range [clears the keys that it gains](new-half-a-snapshot-outlives-a-crash.md).
Usually the node is sent the same range again, and that is the end of them. We wrote a sweep that drops, after each start, all
rows that are in no range's span, and did not keep it. It cannot tell them from the rows that a survivor keeps for
`regionfast recover` (`kv/replica/leftovers.go`), which may be the last copy. A note on the disk for each snapshot under way would.

**Test.** `TestAPartOfASnapshotDoesNotOutliveARestart` in `sim` is expected to fail.

**Cost.** None.

**Known issue.** A node that is killed while it receives a range keeps that part on its disk, unread, until it is next given
those keys, even if their table is dropped. To get the space back sooner, empty its folder and start it again.
