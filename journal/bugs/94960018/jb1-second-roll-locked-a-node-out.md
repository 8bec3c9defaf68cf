# JB1. A second roll from 0.1.0 locked its last node out

Status: fixed before any release had it. Found by an independent test of the fix of [DA7](da7-old-pair-brings-its-rows-in.md), which caused it.

**How it showed.** Five nodes of 0.1.0 were rolled forward and back, rebooted in turn, and rolled forward again. All pairs said that they "do not have one history", and the last node stayed out for good.

**Cause.** If one node has a run that another lacks, and lacks a later boot that the other has, [that counts as a second history](../../second-histories.md). In one history the later boot would have told of the run.
But 0.1.0 beats and keeps no runs. Upgraded nodes noted its runs, each for a different stretch, so their lists had such gaps.

**Fix** (`cluster/fork/beats.go`). A node notes its own runs only once the upgrade is finalized, and another's only if that one's ping names a leg, which shows that it notes them too.
The second half is needed because nodes hear of `finalize` at different times.

**Another design (by argument).** The nodes could note runs from the start, and judge the earlier ones only by a shared beat, which no gap can fake. That needs a mark on each run, and a second rule for lists with both kinds.
It would cover only the time of the roll.

**Cost.** A snapshot from before `finalize` that serves by itself is not told apart, as in 0.1.0. Clusters that this build has founded lose nothing.

**Tests.** `TestASecondRollLocksNobodyOut` in `cluster/fork` has the story. `TestNoRollIsTakenForASecondHistory` is a random model with both builds. Without the fix, 9 of its 30 seeds fail, with this verdict and with [JB2](jb2-upgraded-node-set-its-data-aside.md)'s.
