# Single runs that the known issues quoted at 94960018

[The known issues](../../docs/known-issues.md) now give only the symptoms. These figures stood there, and are kept here. All were taken with witnesses in the client's region.

| Subject | Figure |
| --- | --- |
| [Pools after a loss](../seconds-of-a-loss.md) | On 50 machines at three fifths of their peak, a request waited 20 s. After a stall, commits took some five seconds to regain the peak. |
| [One account's backlog](../fifty-machines.md#the-sixth-cluster) | With 0.1.0 and 6,000 transfers a second on one account, one waited 59 s. |
| [1,000 nodes](../a-thousand-nodes.md#the-third-cluster) | They committed 2,000 transfers a second with a p99 of 473 ms. A loss and a return stopped most payments for over two minutes, until the test was ended. |
| [A schema change behind a rewrite](../bugs/new-schema-change-slow-after-a-loss.md) | It waited 16 s after a region's loss. |
| [Transactions that cannot join a group](../joint-locks.md#what-stands-in-the-way) | One took 19 s. Short of CPU and across faults, one attempt in seven took over 10 s, and a few got no answer in 45 s. |
| [Catching up with no CPU](2027-01-10-recorded-check-after-a2d16f61.md) | Replicas caught up at 30 kB/s. Two likely causes were removed, and the stall was not reproduced. |
| [Stalls seen once](../bugs/k28-stalls-seen-once.md) | One took 26 s beside a large migration, and one 19 s in a table that was being indexed. |
| [Temporary tables in first payments](../other-applications.md#formance) | One payment waited 27 s. |
| [Upgrades](../rolling-upgrades.md) | Writers waited up to 2.3 s at a switch. In one of 18 rounds of restarts on 15 nodes, the longest wait was 1.3 s. |
| [Serial ids](2027-01-10-model-after-0.1.0.md) | On five nodes at 4,000 transfers a second, p99 was 183 ms, where cb830dda had 163. |
| [Parallel COPYs](../pinned-indexes.md#copys-after-a-stall) | Seven took a node of 800 MiB a fifth beyond its `--memory`, and to 2.3 GiB when they met locked or duplicate keys. [The latter is fixed](../bugs/94960018/sa7-copies-with-duplicates-take-thrice-the-memory.md). |
| [A region's return](../return-tail.md) | After fifteen minutes, one run with one node in a region left p99 as it was, and the only one with three collapsed. After an hour, one payment waited 1.2 s. |
| [A rebuild](../rebuilding.md) | It raised p99 to 360 ms, and to over 600 ms just after the node had joined. The largest had 2.6 GB. |
| [A second loss](../second-loss.md) | It stopped writes for 4 to 9 s with four cores in a region, and for 6 to 18 s with two. |
