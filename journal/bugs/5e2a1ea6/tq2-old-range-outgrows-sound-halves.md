# TQ2. After `recover`, an old range later took the keys of sound halves

Status: partly fixed. We found it when we wrote a test for [TW1](tw1-leap-overrides-a-sound-range.md). Release 5e2a1ea6 has it too.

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
and three halves stayed unavailable. By reading, a node that joins during `recover` stops the search for gaps, and the command must be repeated.

**Cost.** The answers to such a poll are longer. An overtaken range serves some four seconds later, and is copied again from one replica.

**What is left** (read). A range is never taken for overtaken while a survivor has a merge of it under way, since a bid could drop a merge that an election would keep.
Nor is it if no survivor's directory knows of the halves, as when they too have had no leader since every node restarted. Neither case has been seen or staged, so no test is expected to fail.
