# A decommission could leave time to a single node

Status: fixed.

**How it showed.** In seed 210075967 of the episode `wipes`, at ce4a64d8, one of four nodes was decommissioned while two others
had trouble for some seconds. The fourth was then wiped. Three nodes should outlive one, but time stopped until `recover`.

**Cause.** A leaving node's seats of time went to the best node that was fit just then. There was only one, which so came to
hold three of the five.

**Fix.** While three or more nodes are to remain, a leaver keeps a seat that would give a node the majority, for up to 30 s.
After that the others are taken to be gone, and `status` shows what is left.

**Test.** `TestALeaverDoesNotHurryToGiveANodeTheMajority` in `cluster/clock`. The seed passes.

**Cost.** The decommission of a node from a small cluster may take 30 s longer, if others are down or are leaving too.
