# What the slowest 1% of transfers wait for

**Status:** in use. The code is `base/latency`, `server/node/queues.go` and `disk/mvcc/pace.go`.

**Problem, and how we knew.** The model's cores carry 18,000 transfers a second, but [p99 held](results/2027-01-10-mended-client.md) only to about 10,000.
Nobody could say why, and neither could a user.

## Recording it

A client's context carries a trace, to which each place that waits adds two readings of the clock. A node also notes, four times a second, the worst
delay in each of its queues, and which upkeep ran. [The manual](../docs/diagnosis.md#why-p99-has-risen) has the figures that result.

- A trace on the admission ticket would have needed a new argument wherever a transaction waits for the clock. The context reaches all those places.
- Timings in each reply would tell a slow follower from a slow leaseholder. They would cost bytes on every prepare, and the follower's own log says the same.
- Go does not say when it is marking. The count of its pauses rises as a collection begins, and that of its cycles as it ends.

## What it showed

These are of 8fb33b00 on a quiet machine of 32 cores, where each of the model's 15 nodes has one core. Half of the runs had `GOGC=off`.

```sh
regionfast bench ledger --secure --nodes-per-region 3 --cores-per-region 3 --accounts 1000000 --ranges 36000 --memory 3GiB --rate 15000 --duration 30s
```

| Collector | Host wait, s | p99, ms | Seconds with long queues, of 450 | During flushes | Merges | Collections | Checkpoints |
| --- | --- | --- | --- | --- | --- | --- | --- |
| on | 34 | 12,665 | 113 | 62 of 122 | 34 of 68 | 14 of 15 | 8 of 25 |
| on | 101 | 11,452 | 135 | 81 of 152 | 46 of 78 | 14 of 18 | 12 of 26 |
| on | 12 | 947 | 23 | 11 of 68 | 5 of 20 | 10 of 15 | 1 of 20 |
| off | 39 | 19,628 | 111 | 74 of 140 | 27 of 46 | | 12 of 28 |
| off | 14 | 427 | 6 | 4 of 64 | 3 of 48 | | 0 of 20 |
| off | 85 | 2,875 | 64 | 42 of 124 | 34 of 92 | | 6 of 22 |

**Nearly every long queue came during a flush or a merge, and the rest during a collection.** Go stopped all 15 nodes for under 0.1 s in all, so we had
been wrong to suspect that it waited for threads of low priority to stop. Checkpoints alone did no harm.

A flush lasted from one to ten seconds, for some tenths of a second of CPU. It ran on a thread of [low priority](priorities.md), and for that Go had two spare processors. On a full core those
make all other work dearer, since the kernel interrupts threads that hold goroutines, timers and locks. That left the flush less, so the spares stayed for longer.

## Flushes and merges rest

They now pay for each millisecond with a rest, as long statements do, and so do checksums. That gives them what is spare, and at least a tenth.
When writes are about to wait for them they get five times that. No thread is demoted any more, and only long statements bring the spare processors.

This is a72ec992 against itself without that change and without [the rule for starved nodes](starved-nodes.md), alternately. The cluster was young, and had 500,000 accounts
and 21,000 ranges. Each step was of 15,000 a second for 25 s, and came a few seconds after one of 10,000.

| | Host wait, s | p99, ms | CPU, µs | Seconds with a long wait for a core, a shard or a sync, of 375 | Those during flushes |
| --- | --- | --- | --- | --- | --- |
| Demoted threads | 19; 3; 2 | 3,875; 449; 464 | 812; 781; 768 | 56.8; 5.6; 5.6 | 34.6; 4.5; 5.4 |
| **Rests** | 2; 3; 8 | 370; 311; 392 | 751; 757; 767 | 0.3; 1.3; 1.3 | 0.0; 0.0; 0.3 |

The flushes' part is gone, but **p99 still missed 200 ms.** We did not measure what the rests cost a bulk load.

## Collections

What was left showed only on the links, for 9.6, 8.6 and 17 s, beside 9, 8 and 8 s of collections. About half of the slow seconds were the first ones of each step, when pools grow.
Go runs a task whose timer has fired before it looks at the network. So a full node's timers are on time while its sockets queue, and a delay on its links now counts as the node's own.

A collection takes a quarter of a node's CPU and its write barrier [about as much](the-beat.md#the-tail-is-gos-collector), for half a second in every thirty. Go has no setting for that share.

| Option | |
| --- | --- |
| **More garbage between collections** | A node that commits steadily allows a third of `--memory`, up to twelve times what is live. It was a quarter, up to four times. With 3 GiB that is 1 GiB in place of about 400 MiB, which the node then keeps resident. |
| All nodes collect at the same moment | The slow seconds would be a fifteenth as many, but a commit would meet a collection at every hop. It was not built. |
| Less to mark | [Slabs](fewer-objects.md) have taken the easy half. |

Five nodes at 1,500 transfers a second then collected only when Go's timer of two minutes said so. Each had 1.1 GiB resident, marked for 45 to 150 ms of CPU,
and swept for 80 ms more. The sweep grows with the garbage, so it is the price. After six minutes, the collection of old versions did not show in their profile.

That the model's collections become two to three times rarer is arithmetic. **Its effect on p99 was not measured,** and a short run would overstate it, since the first collection then comes later.
