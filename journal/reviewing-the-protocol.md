# Trying to break the protocol's latest changes

**Status:** done once, for the changes from 0e6bdda to f558196, by somebody who had written none of them.

**Problem.** Some thirty changes to the commit, the transport and storage had been tested only by their authors. For each
we wrote down what must stay true, and looked for a crash, a pause, a split or a hostile client that breaks it.

## What was found

We found no way to lose a committed row. [Bugs](bugs.md) has the first five of these, each with its test.

| Fault | Made by |
| --- | --- |
| Dropping an index of a busy table ended the archive for good. | 98e2d7f |
| A transaction on a hot row that notified and then failed was told `40003`. | 07e53cb |
| One client's flood of notifications ended every listener's connection on its node. | 07e53cb |
| A paused proxy left rows held for four seconds. | 84f414d |
| A read of a huge key could become a range's bound. | 2bba05c |
| The wire and the disk had changed with no new [version](versions.md). | several |
| The quick test of a region's loss had been loosened from the 99th percentile to the 95th. It passes as it first was. | 010b7b8 |
| The simulator's check of changes expected keys that the reader had not asked for, and so failed two seeds in 2,500. | 98e2d7f |

Our guess had been that the faults would be in the commit's new paths. But the simulator runs those in every seed. The first
three were where two features meet above it: a discard and a split, a group and an outbox, two listeners and one poll.
Each feature had good tests by itself.

## What held, and why

| Change | What must stay true | Why it does |
| --- | --- | --- |
| Proxies | "Not committed" is said only if some range can never prepare. | A second copy of a prepare says that it is one, so its refusal is logged. The proxy counts by term and index, as a gateway does. |
| Outcomes without a task | An attempt is finished only once every range has applied it. | Any answer but OK, any news and any silence start the ordinary task. |
| Delivery within `Send` | No receiver needs its sender's locks. | It is only for the shards' inboxes and the router's replies, and nobody sends under their locks. |
| One connection, held messages | A message arrives at most once, and none of an old run after a new one. | Nothing is sent again. A new run ends the connections of both sides under one lock. |
| Support of 1.2 s, and a sick node's surrender | No read is served beyond a lease. | A lease is a span of timestamps, whatever its length. A surrender only loses messages. |
| The kept iterator | A read sees every batch from before its `Refresh`. | A batch is numbered after it is visible, and an iterator before it is made. Every write goes through `Batch`. |
| Validating beside a lock request | All answers hold at one timestamp. | The early check counts only if it is at or above the newest row that has been seen since. |
| Groups that commit apart | Members are serial. | Two members that conflict are in one group or in successive ones, and leaseholders check every digest anyway. |
| Forgetting large rows | A prepare is judged on the newest row. | A row is forgotten only while no record needs it, and any later commit loads it again. |
| Collection by credit | No version that a read can see is removed. | The threshold is stored first. The new filter can only leave garbage behind. |
| Reading changes | A page has every write up to its timestamp. | A replica vouches and pins its rows in one turn, and reads the GC threshold afterwards. |
| Followers' rows in large batches | No reader misses an applied row. | Every reader of a follower's rows commits the batch first. So does whatever clears keys or hands them to another shard. |
| Declines in two trips, and reads of some columns | An answer holds at the transaction's timestamp. | Each is kept as tests of the row, which the leaseholder checks again before the client is told. |

Fifteen random scripts of 260 steps mixed writes with truncations, rewrites, table groups, partitions and materialized views.
The archive restored all 60 moments that were tried, and a copy made from the feed matched each time.

The SQL scripts normally run over memory, with no groups. We also ran them on a real node in three ways, and found no difference:
with every transaction shipped that can be, with none run as one-shot, and under a feed and an archive. Each restore from that
archive gave the same dump, except that its sequences had moved past the values that the old node had reserved.

The simulator ran 11,000 more seeds on four commits, half of them with `-hot-rows`. Only the two seeds above failed.

## Left open

- Every node with a listener reads the last two seconds of all notifications at each poll. A flood slows those polls for everybody.
- An endless loop on a hot row no longer holds the row. It does take a core of the executor until it is cancelled.
- `TestNoRangeIsShedWhileARegionIsDown` passes without the rule that it is named for. A test in `cluster/placement` does not.
