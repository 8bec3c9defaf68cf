# Ruled out: losses and overloads

[The results](../../results/2027-01-02-losses.md) have the runs of real processes.

| Suspicion | How it was shown not to hold | Test |
| --- | --- | --- |
| A loss while nodes join stops some range for over 10 s. | 20 seeds, with any region, killed or cut off | `TestARegionIsLostWhileNodesJoin` in `sim` |
| The same while a node leaves. | 20 seeds | `TestARegionIsLostWhileANodeLeaves` |
| The same while one message in 50 is lost. | 20 seeds | `TestARegionIsLostWhileMessagesAreLostToo` |
| A region that is cut off for 2 s in every 3 stops a locked row. | The row took writes from elsewhere at least every 10 s, in 200 seeds of four rhythms. One client may wait longer, in the row's queue. A quicker flap [was a bug](../new-flapping-node-keeps-its-leases.md). | `TestAFlappingRegionStopsNoRowFor10s` |
| A schema change that had a long window holds its table's users up after its node dies. | They wait only until its row is marked. | `TestAViewIsUsedSoonAfterItsChangerHasDiedWithALongWindow` |
| Refusals take most of a starved node's CPU. | With busy loops, and 12,000 refusals a second in all, a survivor's profile was flat. Its connections took 47%, half of that to run admitted statements. Waiting for credits took 4%. | `journal/results/losses.sh busy` |
| Groups that are refused hold the executor back after a failover. | 19 were refused in 20 s, one of them with over nine members. It was [the lanes](../new-lane-closed-by-late-group.md). | |
| Collections are what holds the survivors back. | They took a fiftieth of the CPU, and a run without them collapsed too. | |
| Waits are long because a transaction loses its age at another node. | With one table of ages for all nodes, the same seeds missed the 10 s. | |
