# UB2. A founder's copy from amid the growth leaves replicas that differ, and are called healthy

Status: fixed, but for a stated limit. [Timelines](../../timelines.md) close most of what the last section left. Found by an independent test of the late fixes. It is [TW2](tw2-only-copy-is-set-aside.md) in another form, and release 5e2a1ea6 has it too.

**The promise.** [The manual](../../../docs/operations.md) says to start an old copy as usual, as its replicas do not vote until they have caught up.
A cluster that `status` calls healthy survives the loss of a region.

**To repeat it.**

1. On a lone node, make a table of 100,000 rows, and one of eight rows in eight ranges, all 0.
2. Have two nodes join with `--catch-up-rate 1MiB`, and copy the founder's folder as soon as they serve.
3. For five seconds update the eight rows, say up to 23. Kill the founder, put the copy back, remove its stamp page, and start it.
4. After 35 s read the rows, set them to 100, and kill the founder.

In step 4 the ranges that had no second voter silently read 0. `status` says that all ranges are healthy, and that the cluster would survive the loss of a region.
But once the founder is dead, just those ranges are unavailable. After `recover` they read 23, so the other two nodes had kept the lost history, and never got the commit of 100.

The old rows showed in 3 of 3 runs, and the second loss in both that went on to `recover`. Both runs with a mere reboot in step 3 kept every commit.
With inserts going on throughout, some ranges stayed "catching up or moving", and a scan had no answer even two minutes after `recover`. That was so in 2 of 2 runs, and on 7500bf99 and 5e2a1ea6.
In one of them a node logged that its rows differ from the majority's.

**Cause** (read). The copy knows every member, so `HasForgotten` is false, and it is not marked as behind. As a sole voter it polls every node, but ignores the logs of learners, and leads.
It then gives out replica ids and indexes that its learners already have.

**Fix.** A learner now tells every poll the last entry that it knows to be committed. If no voter's log has that, the replica is *behind*, as in TW2 (`repair/behind.go`).
So is a sole voter whose log lacks a split, a merge or a move that another node knows of. Such a range waits, `status` says why, and `recover` carries on from the best log.
On real processes the steps above then left five ranges waiting, and after `recover` no row had gone back.

**Tests.** `TestASoleVoterThatLacksWhatItsLearnerHasWaitsForAnOverride` and `TestASoleVoterThatLacksASplitWaitsForAnOverride` in `sim` fail without the fix.
`TestRebootsAmidGrowthSplitsAndMergesNeedNoOverride` checks that mere reboots make no range wait, and passed in 600 seeds.

**Cost.** Those ranges need `recover`. The answers of learners, and those to a sole voter, are a little longer.

**What that left.** A range that no other node has been given, and that has not changed its descriptor since the copy, still carries on from the copy without a word.
Its later commits were on that disk alone, and no other replica can differ from it. With only the first half of the fix, one of eight ranges did that in a real run.
To find it out, the others would have to remember how far the founder's disk had got. They now do, and `TestASoleVoterThatLacksOnlyRowsWaitsForAnOverride` passes.
A copy from within the founder's last step still went unnoticed, until [DA3](../94960018/da3-founders-copy-loses-commits-in-silence.md) was fixed.
