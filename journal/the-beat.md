# A busy node replicates on a beat

Status: in use since 5c127d7b. The code is `kv/replica/beat`, `network/transport/hold.go`, and `tempo.go` and
`sysmon_linux.go` in `server/node`.

**Problem, and how we knew.** Below saturation, [being awake cost most](first-steps-of-the-new-data-path.md), and it had grown
since 85308f66. On 25 nodes at 1,200 transfers a second, a transfer took 52 frames, 7.7 syncs, 167 reads and writes, and
51 wake-ups of a thread. Five nodes missed their p99 with a fifth of their cores idle.

**The floor.** With cold caches on this virtual machine, a frame costs about 22 µs to write, 17 to read and 12 to wake for. A
sync costs 110. One sync and four frames for each node every 8 ms are therefore 4% of a core. That is 20 µs a transfer on five
nodes at 10,000/s, and 200 on 25 nodes at 5,000/s. There a transfer also needs about seven frames inside its region, for 350 µs.

## All of this entry, by itself

This is f550d018 against the same with only these changes, alternately, on a quiet machine of 32 cores. Three benchmarks ran at once, each
on its own cores. **The host took much CPU from the first pair of runs,** and some from the second old run. The third pair is the fairest.
Clusters were young, with two cores a region, and steps lasted 10 s, so no rate here is a peak. Five nodes had 60,000 ranges, and 25 had 12,000.
A dash is a figure that the time limit cut off. Three such benchmarks of the old build have no ledger check. All others in the table passed it.

| Nodes, rate | CPU before, µs | After | p99 before, ms | After | Local median over the trip, before, ms | After |
| --- | --- | --- | --- | --- | --- | --- |
| 5, 4,500/s | 1,400; 1,468; 1,356 | 1,252; 1,101; 1,085 | 1,505; 160; 159 | 162; 159; 160 | -; 7; 6 | 11; 7; 7 |
| 5, 10,000/s | 1,390; 907; 797 | 850; 714; 729 | 12,763; 1,311; 419 | 1,610; 270; 238 | -; 25; 10 | 22; 11; 12 |
| 5, 12,500/s | -; 797; 716 | 1,107; 639; 703 | -; 2,359; 1,017 | 8,102; 623; 732 | -; 126; 34 | 2,426; 17; 72 |
| 25, 2,500/s | 3,160; 3,740; 3,735 | 3,216; 3,020; 3,010 | 523; 168; 162 | 166; 162; 163 | -; -; 15 | 17; 12; 12 |
| 25, 4,000/s | 1,990; 2,350; 2,393 | 2,177; 2,113; 2,091 | 547; 166; 170 | 173; 165; 165 | -; -; 27 | 27; 16; 16 |
| 25, 6,000/s | -; -; 1,568 | 1,528; 1,413; 1,510 | -; -; 165 | 1,063; 165; 169 | -; -; 22 | 79; 15; 20 |

The local median is us-central's. In the third pair a transfer costs a fifth less at the lowest rates, and 2 to 13% less at the others.
Frames fell by a third to a half, and syncs by over half. **No rise of the peak was shown.** Five nodes still miss the p99 at 10,000/s.
We had guessed that 25 old nodes, being 94% busy at 2,500/s, would end near 3,500. They held 6,000, since full cores make batches by themselves.

## The steps

These are single runs of 10 s on a shared machine, on which other programs took up to 12% of the nodes' cores. The counts
are sound, and the times are rough. Each row includes those above it.

```sh
regionfast bench ledger --cost --cores-per-region 1 --accounts 200000 --ranges 2000 --rate RATE [--nodes-per-region 5]
```

| Nodes, rate | Build | CPU, µs | Busy, % | Frames | Syncs | Reads and writes | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5, 3,000/s | before | 1,169 | 71 | 4.2 | 1.22 | 21.5 | 159 |
| | the beat | 1,006 | 60 | 2.9 | 0.39 | 16.5 | 162 |
| | one witness, and the period's final rule | 970 | 58 | 2.0 | 0.41 | 13.9 | 163 |
| 25, 1,200/s | before | 4,102 | 98 | 51.5 | 7.67 | 167 | 162 |
| | the beat | 4,071 | 96 | 37.5 | 2.96 | 125 | 185 |
| | one witness, and the period's final rule | 3,662 | 88 | 22.4 | 3.08 | 85 | 169 |

**The beat** (5c127d7b) is in [the guide](../docs/architecture/replication.md#the-beat). The frames leave after the sync, so a
follower appends, syncs and acknowledges in one beat. A prepare that arrives during the sync still leaves with that beat.
The period was first 2 to 6 ms by the square of the cores' use. It is now 2 to 8 ms by the fourth power, to keep the delay for
when CPU is short. Threads of low priority count as room.

**One witness** (58734985). The rise of "clock, liveness and placement" was [the check for a stopped clock](stopped-clocks.md). One
overtaken read a second made a node poll all five time servers 100 times a second. On 25 nodes that was two frames in five, so
it was much of the transport's rise too. The rule for a check is unchanged: one quick reply was always enough. Now only the server
that gives it is polled, and one in the node's own region only when a check waits.

**Go's monitor thread** (e2844d65) is not in Go's own profile. `perf` gave it 6% of the cores of 25 nodes. Whenever a process
stops being idle, sysmon wakes every 20 µs for some milliseconds. It now has a timer slack of 1 ms. We switched that on and
off in one cluster of 25 nodes, at 2,000/s, in steps of 6 s:

| | CPU, µs | Median, ms | p99, ms |
| --- | --- | --- | --- |
| Unchanged | 2,350; 2,390; 2,350 | 103; 99; 96 | 180; 175; 179 |
| **Slack** | 2,170; 2,140 | 89; 89 | 167; 167 |
| All threads in `SCHED_BATCH` | 2,270; 2,330 | 96; 100 | 173; 184 |
| Both | 2,110; 2,110 | 90; 91 | 169; 170 |

`SCHED_BATCH` gains too little for its delay. The slack has a price that we did not measure: a thread in a disk read of under
a millisecond now keeps its processor, so at most as many such reads overlap as there are processors.

**The spare processors** of [priorities](priorities.md) are half of the scheduler's cost. With `GOMAXPROCS=1` in place of 3, it
fell from 518 to 266 µs on 25 nodes at 1,200/s. But the total did not move, and p99 rose from 169 to 263 ms, since a sync or a
flush then keeps the only processor. So they stay, and there are fewer hand-overs for them to multiply.

## The tail is Go's collector

We traced five nodes of one core, with 60,000 ranges, at 5,000/s. Each long stall that we examined began with a mark phase.
Flushes, compactions and slow syncs made beats late by tens of milliseconds. In one collection, on a core that had been 70% busy:

- Marking took 1.1 s, and a quarter of the core. Assists took next to nothing.
- **The write barrier took as much as the marking.** [The earlier study](collector-stalls.md) had missed that.
- The beat's task spent most of its time in Go's run queue. Up to eight workers were woken to help, and waited for each other's locks.
- The backlog took another 1.4 s to clear.

A quarter of the barrier's cost was in `base/codec`, which stored a new slice for each field. It now counts (e71d52a8). While the
collector marks, `BenchmarkFields` took 101, 66 and 74 µs before, and 17, 24 and 18 after. And a node with a beat now has one worker
for each core, unless a shard has waited for 8 ms (56da10f9). The two were not measured apart in a cluster.

We forced one collection on each of five nodes in each step of 8 s, with 30,000 ranges, one core each, at 5,000/s, on the shared machine:

| | p99, ms | Others' share of the cores, % |
| --- | --- | --- |
| No forced collection | 165 | 5 |
| Before those two changes | 492; 323; 315 | 7; 7; 6 |
| **After** | 203; 303; 187 | 11; 9; 11 |
| Before, and stopping the world to mark | 4,563; 929; 634 | 17; 17; 10 |
| Before, with `GOMAXPROCS=12` | 599; 472; 558 | 8; 10; 16 |

We had guessed that a quicker mark would win, because the barrier would be on for less long. The last two rows say no.

## What the beat nearly broke

A wait for the beat was at first counted as a wait for a core. Bulk work backs off at 4 ms of that, and health minds 5 ms. A long beat also
halved the speed of the shards' background jobs. We found both by reading, after one region's loss had kept a client waiting for 12.2 s (another
took 3.5) while other programs had 29% of the cores. Both are mended, but we did not show that either caused that wait.

| | Before | After, with that mended |
| --- | --- | --- |
| Longest wait after a region is cut off, s: shared machine, 2,000/s | 3.0; 4.6; 4.6; 4.0 | 2.8; 5.2; 4.4 |
| The same: four quiet cores, 1,500/s | -; -; 10.3 | 6.2; 3.8; 3.0 |
| `--function` at 700/s on four quiet cores: CPU, µs | -; 3,160; 3,340 | -; 2,580; 2,290 |
| Its p99, ms | -; 320; 310 | -; 311; 307 |

In the last quiet loss of each build, waits were not yet normal when the step ended, 10 s after the cut.

## What is left

- **A collection still takes two fifths of a node's CPU while it lasts.** A range has about 18 objects on each node. Fewer would
  shorten it in proportion. Fewer bytes would make it rarer: a quarter of them are copies of messages that have arrived.
- Each frame woke its node, and messages inside a region did not wait for the beat. [Gathering](gathering.md) changed both, but did not raise the peak, and was removed.
- A read still passes from its session to a worker and back. The sync has a task of its own, which we calculate at under 1%.
- The simulator runs a beat in a third of its random seeds, but its network holds nothing back for one.
