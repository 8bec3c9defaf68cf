# `recover` leaves keys without a range, on old news of a lease

Status: open.

**How it showed.** In one of some thousands of simulated disasters, with rows flushed between random batches, some keys still
had no range 40 s after the command. A survivor had their old rows all the while, and kept them.

**Cause.** A survivor had led their range until it was merged into one that only the lost nodes had. The survivor that searches
for gaps had heard of that lease, but neither of its end nor of the merge. It asked the former leaseholder for what it had
missed, but a node repeats only those of its entries that are still current. And no gap is filled while a running node is
said to have a lease there (`kv/replica/gaps.go`).

**Fix.** None. To ignore the leases of survivors would weaken the guard against two ranges with the same keys. Each survivor
could instead say, in its answer, which leases it has in the gaps. That changes the protocol, for a bug that loses nothing.

**Test.** `TestAnOverrideFillsAGapDespiteOldNewsOfALease` in `kv/replica` is expected to fail. In the simulated case, a restart
of the survivors and a second command brought the keys back.

**Cost.** None.

**Known issue.** If a range was merged just as most nodes were lost, its keys may, rarely, stay unavailable after
`regionfast recover`. Restart the survivors, and repeat the command.
