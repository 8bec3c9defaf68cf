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
