# A copy went on after a brief DISABLE, although others had written its table

**Found by** `TestAnInterruptedCopyLeavesAUsersRowsAlone`, which failed in 2 of 11 runs of a review.

**How it showed.** The test disables a subscription during its copy, writes the table, and enables it. The copy sometimes finished, where the manual says that it stops.

**Wrong guess.** We blamed the test, whose open INSERT might lose its lock. In 32 runs of its first half, the copy was always unfinished when it was disabled.
The test then failed with a CHECK in place of the lock, so it is unchanged.

**Cause.** The nodes that keep the copy's snapshot look at the subscription once a second. If it was enabled again sooner, the worker resumed from that snapshot, and so never checked the rows.

**Fix.** Any change of a disabled subscription forgets the snapshots of its unfinished tables.

**Test.** `TestACopyDoesNotGoOnAfterTheBriefestDisabling` does it all in one transaction, and was seen to fail without the fix.

**Cost.** Such a copy starts again, as the manual has said.
