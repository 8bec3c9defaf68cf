# A link's reader must not wait for the clients' locks

Status: in use.

**Problem, and how we knew.** At f558196, 25 machines held 23,400 transfers/s. With us-east lost at 70% of that,
transfers waited for 16 s, in two runs of two. Each time, a node in us-central was found
[sick](sick-nodes.md) five seconds after the loss, because "its replication traffic waits 985 ms". It sent its clients and
its leases away, and then took them back. Yet its own queues measured 5 to 10 ms, so admission saw nothing wrong. The
simulator showed none of this: it runs one task at a time, so no task ever waits for a mutex.

TCP had retransmitted almost nothing. So we took Go's execution trace of the us-central nodes for the six seconds after a
loss, and added up how long the goroutines that read the links had waited, by the place where they waited.

| The readers of one node waited | Seconds in all, of 6 s each | Longest wait |
| --- | --- | --- |
| For the directory's write lock, on the slowest node | 41.7 | 369 ms |
| The same, on a quicker node | 12.8 | 49 ms |
| For the limiter's mutex, on each of three nodes | 3.2 to 5.3 | 52 to 151 ms |

One goroutine reads all of a peer's messages: appends, acknowledgements, replies and the directory's news. A failover
replaces 12,000 entries of the directory, and the reader took the write lock for each. Each time it waited for every
client that was in a look-up, and those were waiting for a core. It also took the limiter's mutex for each grant of
credits, behind a queue of some thousand clients. Replication stood still behind both.

**The options.**

| Option | Why, or why not |
| --- | --- |
| Spare a node from being found sick after a loss (83d9b44) | It treats the symptom. The messages would still wait. |
| Take the directory's lock once for each batch | Not built. Each batch would still wait for the clients, and stop them. |
| Publish a copy of the tree for each change | Not built. By calculation it makes 4 kB of garbage for each entry. |
| **An entry with unchanged bounds is swapped in place, under the read lock** | It costs one more object for each range. |
| **A grant that finds the limiter busy is left in a mailbox** | The next observation applies it, within 25 ms on a busy node. |

**The result,** on the same machines at 16,400/s. Both changes were made together.

| | Longest wait, s | Every range written, s | Transfers that waited over 2 s |
| --- | --- | --- | --- |
| Before: a kill | 16.0 | 12.3 | 48,905 |
| Before: a cut | 16.8 | 16.1 | 76,444 |
| After: a kill | 5.3 | 4.4 | 2,511 |
| After: a cut | 4.1 | 4.0 | 3,236 |

The nodes were restarted between the two pairs. [Three more runs](results/2027-01-01-machines.md) had longest
waits of 4.7 to 6.8 s. Only one of the five was back under a p99 of 300 ms in time, so that is the next problem.

**Wrong guesses.** We had blamed earlier runs of this shape on weak machines, on the cost of refusals, and on admission
having two stable states. Those remedies [helped in the simulator](weak-survivors.md). Some of those runs may have been
this convoy, but they were not traced. A CPU profile cannot show it, since a goroutine that waits uses no CPU.

**Left open.** Admission does not see how long messages wait to be read. Splits and merges still take the write lock, and
so, briefly, does a list of all ranges. A link's reader makes such a list when a peer asks for news that it has missed.
