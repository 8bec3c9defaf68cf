# DK1. A full disk was spent on a copy of the log

Status: fixed. Found by an independent test of storage on small file systems.

**How it showed.** A client inserted until it got `53100`, with 54 MiB free. At the next checkpoint the log grew until no byte was
free. DROP and all reads then failed, also after a restart.

**Cause.** On a full disk `trimLog` has every range let go of the old segments. It ran as a checkpoint began, so all entries since
the last one were still needed, and it copied them to the head of the log.

**Fix.** A range's log is not copied if it is large and the checkpoint under way will drop it. Any other copy first claims its room
from [the ledger](../../full-disks.md). On a full disk the log is cut as soon as a checkpoint ends, and its segments have 1 MiB.
A start on a disk with no room shrinks the log, and stores no version twice.

**The same mistake.**

- The copy that was made whenever the log was over its budget goes through the same rule. That also bounds the memory which it took.
- A merge claims each step, and one that frees nothing begins only with room for a file of each run. A flush does not wait for merges meanwhile.
- An arena could be larger than the reserve. What is in memory now counts as written.
- A node that kept dying just after its start wrote the rows of its whole log each time. That ends once room is short.

**Tests.** `TestAFullDiskIsNotSpentOnACopyOfTheNewestLog` in `kv/replica`, and `room_test.go` in `disk/mvcc`, fail without their fixes.
`shrink_test.go` in `disk/raftlog` compares a shrunk log with a model, through losses of power. `room_test.go` in `server/node` runs a node on a disk with a size.
Disks on which the build of 5e2a1ea6
had stopped were started with this one. Each served its rows, dropped the table, and took rows again.

**Cost.** One atomic addition for each prepare: 10 ns in `BenchmarkClaim`, and 73 ns when eight cores do nothing else. While less than twice the reserve is free, each written version costs a look-up.
