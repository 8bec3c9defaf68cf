# TQ2. After `recover`, an old range later took the keys of sound halves

Status: fixed. We found it when we wrote a test for [TW1](tw1-leap-overrides-a-sound-range.md). Release 5e2a1ea6 has it too.

**How it showed.** In the simulator the old range held a lease over the keys of the sound halves, in 16 seeds of 16. On real processes, take the steps of TW1,
and then start an empty node in place of the missing one. The updated rows read as they were before, in one run of 5e2a1ea6 and one of a later build.
Until then, the halves that had not moved gave no answer.

**Cause.** A poll that did without a voter let the range elect a leader with its descriptor from before the splits. Only its low generation kept requests from it.
To replace a voter raises that, and by reading it then outranks the halves.

**Fix.** Such a poll asks every survivor. Each now also says which later generations of those keys its directory has, and which descriptor its log ends with.
If no log explains a later one, the range is *overtaken* (`repair/overtaken.go`), and its replicas elect nobody. They count as lost for a bid, which is how a range without a majority recovers.
That asks every survivor for newer halves, ends the range at the first, and only then leaps in generation. The keys beyond, which no half holds, start again from the old rows.
No range leaps without such a bid, so this differs from the attempt that brought TW1. It mends [TQ1](tq1-survivor-keeps-a-lost-split.md) too.

**Tests.** `TestAnOverrideLeavesSoundHalvesTheirKeys` in `sim` failed without the fix. `TestARangeIsOvertakenOnlyByWhatNoLogExplains` in `repair` has the rule.
On real processes the updated rows were kept in 2 of 2 runs. In one, every row answered after some 20 s. In the other the missing node was replaced after 15 s,
and three halves stayed unavailable. That was [a bug of its own](joining-node-stops-recover.md).

**Cost.** The answers to such a poll are longer. An overtaken range serves some four seconds later, and is copied again from one replica.

## Two cases that the first fix left

We knew of both by reading, and then staged them in the simulator. In each the old range again held a lease over the keys of sound halves.

**No directory knew of the halves** (UC1: an independent test of the fix also showed this on real processes). After a blackout, halves that miss a voter have no leader, and so publish nothing.
Each survivor now also names the newer ranges that it has on its disk. `TestAnOverrideLeavesHalvesWithNoLeaderTheirKeys` failed in 16 seeds of 16 without that.

**The old copies were from the middle of a merge.** No such range was taken for overtaken, since a bid could drop a merge that an election would keep.
Now a merge in a log explains its own descriptor and no later one, and a frozen range overlooks only a range that starts before it.
That drops no commit which the survivors have. A log stores the commit index with its entries, so whoever has an entry after a merge applies the merge.

That alone still failed in 34 seeds of 120. The left range asked only about its own keys, while the halves lay in those that its merge would add. It now asks about both.
`TestAnOverrideAmidAMergeLeavesSoundHalvesTheirKeys` failed in 12 seeds of 16 without the fix, and passes in 160. It was not tried on real processes.
In 400 seeds of a blackout amid merges, with one or two nodes missing and no old copy, the clients' history held.
