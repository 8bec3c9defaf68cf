# One of several equally starved survivors was judged sick

Status: fixed.

**How it showed.** With busy loops on every node's cores, a second region was lost. One survivor was found short of CPU,
and let 18,800 leases lapse onto two others that were as starved. Commits fell to 100 a second.

**Cause.** A node that queues while it uses less CPU than it once did counted as starved. When all are starved alike,
that is true of whichever fills up first.

**Fix.** While a region's share of its peers is lost, or half of them queue or are overloaded, a node becomes sick for
CPU only if it gets under half of what they do, or is all but stopped while they do not queue.

**Test.** `TestANodeIsNotSickForBeingTheFirstOfStarvedNodesToQueue` in `cluster/health`. The whole case is
`TestOverloadOfEquallyStarvedSurvivorsEndsByItself` in `sim`, with `-overload`. A survivor was sick in three of five
seeds. Now none is in six, those three among them, and waits are normal within 5 s of the CPU's return.

**Cost.** In those conditions a node that alone is moderately starved keeps its leases.
