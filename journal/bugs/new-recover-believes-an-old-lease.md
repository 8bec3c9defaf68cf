# `recover` left keys without a range, on old news of a lease

Status: fixed.

**How it showed.** In one of some thousands of simulated disasters, with rows flushed between random batches, some keys still
had no range 40 s after the command. A survivor had their old rows all the while, and kept them.

**Cause.** A survivor had led their range until it was merged into one that only the lost nodes had. The survivor that searches
for gaps had heard of that lease, but neither of its end nor of the merge. It asked the former leaseholder for what it had
missed, but a node repeats only those of its entries that are still current. And no gap is filled while a running node is
said to have a lease there (`kv/replica/gaps.go`).

**Fix.** A lease that keeps a gap open is checked with its holder, who is asked for all its current entries, as after a restart.
If it answers without that entry, it has a newer one for those keys, and the old one no longer counts. Until it answers, and if it
repeats the entry, the gap stays open as before. The question and its answer are not new, so the protocol is unchanged.

To ignore all leases of survivors would have weakened the guard against two ranges with the same keys.

**Test.** `TestAnOverrideFillsAGapDespiteOldNewsOfALease` in `kv/replica`, with two planted bugs. It loses the same news between
two real directories. The disaster that first showed the bug, seed 253161287 at 9b0e0098 with those flushes, fails
there still, and passes with this fix.

**Cost.** For the minute that the command holds, a survivor with such a gap may fetch a leaseholder's entries every 5 s.
