# On 25 machines, p99 does not settle after a region's loss

Status: open.

**How it showed.** At 35,000 to 50,000 transfers/s, every range was written within 6.4 s of the loss, and no transfer failed. But p99
kept rising above 300 ms while the region was away. At 50,000/s it was 315 ms without a fault.
[The runs](../full-size.md#the-seventh-cluster) have the figures.

**Cause.** Without a fault, each of three long spells began at a node that lost about half of its cores to its host. It took up to 6 s to
give up its leases, and once kept them for all 17 s.

The cause after the loss is not known.
Single nodes queue for a second or so, although each has idle cores on average. The suspects are cores
that the hosts take away, bursts of compaction, and the cold caches of new leaseholders.

Since then, [a starved node](../starved-nodes.md) gives up its leases in about a second, also while a region is away, and [flushes and merges](../tail.md) rest.
A node's log now says what it was doing when it queued. On [50 machines](../fifty-machines.md), p99 still stayed over 1 s for 18 s after a loss.

**Test.** `TestAStarvedNodeIsFoundWhileARegionIsAway` covers the first cause. The rest has shown only on separate machines.
