# KB10. If three machines stop at once with their clocks, one can give a stale read

Status: a limit. [The guarantees](../../../docs/guarantees.md#a-machine-that-stops-with-its-clock) assume that this does not happen.
[An option](../../witness-in-another-region.md) covers the likeliest case, in which the three are one region.

**Found by** reasoning. An independent review's case stops three of five real nodes, and shows no stale read, before or after the fix of KB1.
The other two can commit nothing meanwhile. A later review showed it on fifteen real nodes, as V4: all six reads in a region that had stood still were stale.

**How it shows.** A leaseholder and the two nodes that are its witnesses stop together, in a cluster that goes on without them.
They wake cut off from the rest, and agree on the old time. The leaseholder answers by its old lease for up to two seconds.

**Why it stays.** More witnesses would cover more stops. But a cluster of five must answer with two nodes dead, so it cannot ask for three,
and [no number covers a whole region](../../stopped-clocks.md#what-cannot-be-done) without a trip across the WAN in every transaction.

**What was closed.** Any number of nodes on one machine count as one stop. Nodes that have not stopped stay right when three time servers
have, and the cluster then commits again within 10 s: see [KB9](kb9-small-cluster-lost-time.md).

**Test.** `sim.TestARegionThatStandsStillReadsWhatWasCommittedMeanwhileWithAWitnessAbroad` has the story. The option [is now the default](../94960018/v4-a-region-that-stops-read-stale-rows.md).
