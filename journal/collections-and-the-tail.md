# The model's p99 is missed only around Go's collections

**Status:** in use. The code is `server/node/garbage.go`, and `HoldUpkeep` in `base/priority`. It follows [the first study of the tail](tail.md).

**Problem, and how we knew.** After six minutes at 15,000/s the model's p99 was 224 to 231 ms, where 200 are allowed. We suspected the collection of old versions, which
begins after five. It is not that, and a young cluster has the same tail.

## What changes as a cluster ages

Five nodes of one core each took 5,400 transfers a second for seven steps of 55 s, with no witnesses, 660,000 accounts, 12,000 ranges and `--memory 3GiB`. Each then does about what
a node of the model does. This is one run of b611df48 on a busy machine, in µs for a transfer and its read.

| Step, and the cluster's age at its end | 1: 99 s | 2: 156 s | 3: 213 s | 4: 271 s | 5: 328 s | 6: 386 s | 7: 443 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Merges | 8 | 24 | 29 | 22 | 47 | 24 | 21 |
| The store's reads | 39 | 34 | 34 | 43 | 36 | 32 | 33 |
| All stages | 768 | 759 | 775 | 763 | 774 | 742 | 732 |

Collecting old versions never took over 0.1 µs, since merges drop them as they go. **What age adds is the merges,** 15 to 40 µs from the second minute on. A young cluster pays
as much for other things: it opens connections, fills its row caches and touches its heap for the first time.

## Where the tail is

The model ran on a quiet machine of 32 cores at 16,000/s, with 500,000 accounts and 12,000 ranges, six times for 54 s. The client noted p99 for every 1.5 s.
One run collapsed while its cores waited 120 s for the host's. In the other five they waited 4 to 25 s, and were 78 to 84% busy.

| | Five runs |
| --- | --- |
| p99 of the whole run, ms | 449; 407; 458; 233; 335 |
| p99 of a typical 1.5 s, ms | 165 to 172 |
| The worst 1.5 s, ms | 644; 617; 644; 354; 460 |
| Seconds of collections over all nodes, and those of them with long queues | 7 and 4.1; 7 and 4.6; 8 and 4.7; 6 and 0.5; 7 and 4.1 |
| The same for flushes | 102 and 2.0; 107 and 5.3; 103 and 8.2; 87 and 0.3; 105 and 3.5 |

So the cores carry that rate with time to spare, and p99 is set by how often a node collects and by what that does to it. A node marks for 110 to 170 ms of CPU, and
sweeps for about 110 ms more. The write barrier adds only a quarter of the marking by now. Three things made a collection worse than its quarter of the CPU.

- **Tasks had to help with the marking.** Go begins so late that the mark just ends at the heap's goal. In 35 collections of the aged run above, tasks marked for a median of 14 ms, and
  seven times for 33 to 77 ms. Marking then takes up to half of the core. A backlog has the same effect, since each goroutine's first help is of 64 KB, and we cannot say which cause was the commoner.
- **A flush or a merge ran beside it,** in about a third of all seconds, with at least a tenth of the core.
- **Each delay brings logins,** as pools grow. Those runs opened 3,400 to 12,000 connections.

## What was changed

| Change | By itself |
| --- | --- |
| A node that commits lets its heap grow to 9/16 of `--memory`. Its garbage had a third. | With 3 GiB, a collection came every 87 to 94 s at 5,000/s. It had come every 50 to 54 s at 5,400/s, so that is 1.6 times the transfers. A node keeps 0.5 GB more resident. |
| It begins the collection itself, when a twelfth of that allowance is left | With 1.5 GiB at 4,200/s, all 15 marks had 19 to 31 MB to end in and used 3 to 6, and tasks marked for 1 to 14 ms. That rate is lower than the aged run's, so it is no comparison. |
| Upkeep that is not urgent waits while that collection marks, for at most one second in ten | It is a tenth of a core, in a third of the collections, by calculation. |

**None of these was measured for its effect on p99,** since no quiet machine was free. We tried on a busy one, with a forced collection every 2 s, and its noise hid everything.

We first left a sixteenth, but Go counts whole spans, which took most of that. In that run the host took a quarter of the cores, and tasks still marked for 5 to 100 ms. So an early
beginning does not help a node that has a backlog already.

`runtime.GC` would begin a collection too, but its caller then sweeps, and yields after each span. So the node lowers `GOGC` to zero for the time of one allocation.

## What failed: handing the processor over during a sync

Go leaves a goroutine its processor during a system call, until its monitor has seen that call twice. A sync takes about 1 ms, and a node makes 200 a second. So a node of one
core cannot use its core for a sixth of the time, and we guessed that this was the wall at 80%. [The patch](results/sync-handoff.patch) tells Go beforehand that a sync will block.
In the six runs above, all nodes changed between three variants every 1.5 s. These are the five that held.

| | CPU, as a share of Go's own call | The median slot's p50, ms | Its p99, ms |
| --- | --- | --- | --- |
| Go's own call | 1 | 99; 101; 98; 93; 104 | 168; 171; 170; 167; 172 |
| A hand-off | 1.035; 1.038; 1.055; 1.029; 1.039 | 93; 98; 95; 91; 106 | 167; 169; 170; 165; 236 |
| The same, and the syncing thread asks the kernel for a short slice | 1.056; 1.055; 1.042; 1.035; 1.042 | 98; 97; 96; 92; 96 | 169; 169; 168; 166; 169 |

It costs 4% of the CPU, gains 3 ms at the median, and the slow seconds came under all three alike. The wait for the disk also makes batches, which the hand-off gives up. We did not keep it.

## What stands in the way

- Go has no setting for the quarter that marking takes.
- On a node of one core, Go's sweeper is always ready to run, and Go looks at the network only when nothing is. So for the half second of a sweep, sockets are read every
  10 to 20 ms, by the monitor. Only stopping the world makes Go look sooner.
- A node's marking grew from 76 to 157 ms as its pools grew, so up to half of it is for connections. Most of the garbage is of replication, and a third is copies of messages.

No test is expected to fail, since the simulator's nodes have no collector. This command shows the tail on a quiet machine of 32 cores:

```sh
regionfast bench ledger --secure --nodes-per-region 3 --cores-per-region 3 --memory 3GiB --accounts 500000 --ranges 12000 \
  --rate 16000 --duration 54s --svg tail.svg
```
