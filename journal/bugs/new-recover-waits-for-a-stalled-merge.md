# `recover` never ended for a range whose best log was stalled at a merge

Status: fixed.

**How it showed.** In simulator seed 150002305, three nodes were lost for good. After `recover` the first range had no
leaseholder, and never got one.

**Cause.** The survivor with the best log had yet to apply a merge. Some of those keys had since split off again, and
that newer range was already on its node. Such a replica needs a snapshot, and no other survivor had got that far. It
won every bid, and could never apply its log.

**Fix.** After 15 s with no snapshot, it bids for the merged keys too. It takes the merge's rows up to the first newer
range that any survivor has, and carries on from there. A first version stopped before the merge, and review found that
those rows could then be lost, however old.

**Test.** `TestAnOverrideDoesNotWaitForAMergeThatNeedsASnapshot` in `kv/replica`. The seed passes.

**Cost.** In this case `recover` gives up the entries after the merge, although the survivor's log has them, and logs
that. To apply them would write old rows over the newer range. Merged keys beyond that range start again empty if no
survivor has a replica of them, or [what one has left](new-recover-drops-rows-of-a-survivor.md).
