# A replica was sent one snapshot after another, and never caught up

Status: fixed.

**How it showed.** After a storm of faults, about 1 simulated case in 30 took 25 s or more to send under 24 MiB
([R5](r5-large-values-stop-catching-up.md)). In the worst, 249 MiB had been sent after a minute, with no end in sight.

**Cause.** When a node's log was over its budget, the ranges with the oldest entries were cut as far as they could be, even
past a snapshot that was on its way. The follower then lacked what came after that snapshot, and needed another. So if a
snapshot took longer than the node took to write its budget, a tenth of its disk, a range in use never caught up.

**Fix.** The entries after such a snapshot are copied to the head of the log, and kept until the follower has caught up or
gone away. That holds for up to 32 MiB of the range's own entries, and not on a full disk.

**Test.** `TestASnapshotThatOutlastsTheLogsBudgetIsNotSentAgain` in `sim`, with a planted bug.

**Cost.** The log may exceed its budget by that much for each range that is being sent a snapshot.
