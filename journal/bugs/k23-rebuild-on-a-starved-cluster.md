# K23. Catching up after a wipe did not finish on a cluster that was short of CPU

Status: fixed.

**How it showed.** Two runs of an outside checker did not settle within five minutes of a wipe, on an overloaded machine.

**Cause.** As far as two more runs show, it was not the catching up. With 15 nodes on one core, nodes that were all starved
alike were [judged sick](new-starved-survivor-judged-sick.md) in turn and let their leases lapse. A range without a
leaseholder adds no replica, and 314 of 686 had none, minutes after the wipe.

**Fix.** That of the judge. In one run with it, no node was sick, and all 234 ranges of the new node were healthy when we
looked, three minutes after the wipe. Some 50 other ranges were not, as their nodes went on missing pings on that one
core. On two cores the checker's whole scenario passed, and settled within 28 s each time.

A wrong guess was that a rebuild makes way for clients for ever. It waits for 30 s at most, and then goes on at an eighth of
its pace. In the simulator, at 150% of the peak, every range was healthy 42 s after a wipe.

**Test.** `TestANodeIsNotSickForBeingTheFirstOfStarvedNodesToQueue` in `cluster/health`. `TestOverloadRebuildAfterAWipe` in
`sim`, which needs `-overload`, guards the pace; it never failed.

**Cost.** None of its own.
