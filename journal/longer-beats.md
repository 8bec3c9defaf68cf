# Longer beats, and one wait fewer

Status: in use. The code is `kv/replica/decider.go` and `server/node/tempo.go`.

**Problem, and how we knew.** On [50 machines](fifty-machines.md) a server sent 8,600 packets a second at a fifth of the target, and 11,400 at four fifths.
Those took a core of four in the tunnel and the kernel. We split them by calculation, from the nodes' counts of frames and packets.

| Packets that a server sends a second | 20,000/s | 80,000/s | What sets the rate |
| --- | --- | --- | --- |
| Frames to its nine neighbours | 3,800 | 4,400 | the [tick](ticks.md): 1 ms, and then 2 |
| Frames to its four partners in other regions | 1,600 | 1,000 | the [beat](the-beat.md): 2.5 ms, and then 4 |
| Pings, polls, far reads, and bare acknowledgements between nodes | 1,700 | 1,300 | |
| Answers to clients | 800 | 3,200 | two for a transfer and its read |
| Bare acknowledgements to clients | 700 | 1,500 | Linux sends one for a request that has no answer within 40 ms |

The clients' 3 packets for a transfer are a floor, which is 6,000 a second at the target. The rest is the product of links and of how long a message may wait.
A beat also costs a sync, 16 turns and a few wake-ups: about 0.6 ms of CPU with its four frames. At 1,000 transfers a second and 4 ms, that is 150 µs for each.

**Every saving was partly lost again.** The period rose with the fourth power of the cores' use. A node that became a fifth cheaper went from beats of 4 ms to 2.8,
and from a tick of 2 ms to 1, and so spent much of the gain on more frames.

## The waits of a commit

A commit waited for three beats: at the leader, at a follower, and at the leader again. The third only had the acknowledgement read. It needs no sync and no far frame.

These are five nodes on eight cores of a shared machine, at 1,500 transfers a second, with logs in memory and no witnesses. The period was held at 5 ms, and one cluster
changed variant every 3 s. A cell is a local transfer's median over the trip to its majority, in ms, as the mean of the five regions. The CPU was too noisy to compare.

| | With | Without | Beats were apart, ms |
| --- | --- | --- | --- |
| The beat follows the frames of the deciding follower, within a quarter of a period | 14.7; 14.0; 18.4; 15.0 | 14.3; 15.9; 13.3; 17.4 | 6.3 against 5.7 |
| The same, but it may also come early | 12.1; 12.2; 12.7; 13.4 | 14.8; 13.5; 14.3; 14.0 | 6.2 against 5.7 |
| The same, within two fifths | 12.6; 11.5; 13.3 | 13.6; 12.2; 12.2 | 6.5 against 5.6 |
| **That follower's messages get a turn at once** | 10.5; 8.8; 11.0 | 11.9; 12.8; 12.3 | 5.6 |

**Wrong guess: that beats could be kept in step for nothing.** us-east and us-west decide each other's commits, so in step they would each lose two waits.
A first design only ever waited longer for a frame. Two such nodes slow down alike, and never meet. The second did fall in step under a test's exact clock.
On real timers, a beat that has given up waiting leaves a gap which is too long for its follower too. That gap goes round for ever, so only 55% of beats were in step,
and the period crept to its upper bound. [The patch](results/beat-in-step.patch) has 100 lines, and the plain way gains more with 20.

## The period and the tick

The period now rises in proportion to the cores' use, from 2 to 8 ms. The tick rises with the power 2.5, so a node that has become cheaper keeps about the tick that its load had before.

| Cores in use | 30% | 60% | 75% | 90% |
| --- | --- | --- | --- | --- |
| Period before, ms | 2.0 | 2.8 | 3.9 | 5.9 |
| Now | 3.8 | 5.6 | 6.5 | 7.4 |
| Tick before, ms | 1 | 1 | 1.9 | 3.9 |
| Now | 1 | 1.7 | 2.9 | 4.6 |

## What it gains

This is the model at 15,000 a second on a quiet machine of 32 cores, with 300,000 accounts and 3,000 ranges. One young cluster changed variant for each step of 5 s, in three runs.
Each run's first step is left out. The cores waited 2 to 9 s for the host's, and every run passed the ledger's check. The build is 587152f5, with switches that were not kept.

| | CPU, µs | Packets between nodes | Syncs | us-central's local median over the trip, ms | A quiet read, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 750; 760; 750; 740; 750; 730 | 2.4 to 2.8 | 0.23 | 20 to 30 | 10.4 to 13.4 | 231; 169; 168; 165; 166; 166 |
| The deciding follower, [near attesters](near-attesters.md), and one round of witnesses for each tick | 760; 770; 770 | 2.4 to 2.5 | 0.22 | 19 to 23 | 11.8 to 12.4 | 170; 185; 169 |
| **Those, and the new period and tick** | 740; 730; 730; 700; 730; 690 | 1.9 to 2.1 | 0.15 | 18 to 25 | 9.7 to 14.1 | 172; 174; 171; 167; 174; 167 |

So a transfer costs about 4% less CPU and a fifth fewer packets, and a local one takes no longer. The three changes of the second row save time and no CPU. They were not measured apart here.
The slowest transfers gain nothing from them, and pay about 3 ms for the longer beats. **We had calculated 70 µs, and found 25.** A third fewer beats saved far less than a third of
0.6 ms each, so much of what we had counted as a beat's fixed cost follows its bytes.

On 50 machines, 46d9f32a had these changes among many others. The machines were not the same ones as before, and each figure is one step.

| Offered | 40,000 | 60,000 | 80,000 |
| --- | --- | --- | --- |
| Packets between nodes for a transfer, before | 9.5 | 6.0 | 4.2 |
| After | 6.5 | 4.6 | 3.3 |

**A local transfer from us-central still took 81 ms there, at 60,000/s.** A TCP handshake inside a region took 2.5 to 7 ms under that load, and 5 to 9 to a load machine. So the commit's three
round trips spend about 15 ms in tunnels. Two beats and two ticks take about 13 by calculation, which leaves 13 for syncs and for cores. We did not measure those, nor rule out the commit wait.

## Tried or considered, and not built

| | Gain | Why not |
| --- | --- | --- |
| A slack of 4 ms for Go's monitor thread, which took 3% of the CPU in `perf` | 710 µs against 720, as means of six steps, which is within the noise | A thread in a sync or a disk read would keep its processor four times as long. |
| Writing the log with `O_DIRECT` | A write of 15 kB and its sync took 149 and 194 µs of CPU in place of 219 and 281, in a C program. That is 2% of a transfer. | A follower that catches up would have its entries read from the disk. |
| One copy of an arrived frame, and not one for each message | Under 1%, by calculation | Most of the bytes are entries that followers keep, and one would keep the whole frame. |
| Every second beat for partners beyond the majority | A fifth of the far frames | Those links carry the slowest 1% of transfers. |
| Reading while the witnesses are asked | It halves a read's hops, so the tick could double | See below. |

That last one can be safe. The leaseholder serves the read a margin above its own `Latest`, and raises the read mark to there. The gateway accepts the row only if no witness's
`Latest` was higher, and otherwise reads again. But SQL waits for the witnesses before it takes the catalog, so that check must move too.

The hot row was profiled again. `BenchmarkMerchant` takes 26 µs for a payment, on a shared machine, and no function has a tenth of that. We changed nothing there.

## What the other packets are

We counted frames by link and by kind on 15 nodes at 1,800 transfers a second, on cores that were 77% busy. A node sent 525 Live frames a second to other regions, for 127 beats.
So nearly all were the four of each beat. It sent 404 inside its region, and 250 on Control connections: polls for the time, pings, and searches for witnesses. TCP added
16% of bare acknowledgements to the Live frames, and 46% to the others.

That count also showed neighbours being taken for distant. One slow receipt was enough, and their reads then waited for the beat for a second. A link's distance now rises only slowly.
