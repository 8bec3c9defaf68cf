# What raises p99 while a region catches up

**Status:** in use. The code is `kv/catchup/intake.go`, `server/core/attesters.go` and `kv/replica/trim.go`.

**Problem, and how we knew.** After [an hour away](partial-snapshots.md#a-whole-hour), p99 went from 197 to 359 ms, and a payment waited 1.5 s. The aims are 20% and 1 s. We
ran outages of about 100 s, which is enough for the log to lapse, and looked at each region's waits in each second:

```sh
regionfast bench return --secure --trace --ranges 2000 --ballast-gb 0 --accounts 200000 --memory 1GiB --rate 1700 --outage 100s --headroom 0 --cores-per-region 1
```

**Wrong guess: the leases that go home.** At 40 a second they raised no region's p99. Nor did the senders' reading. There were three other causes.

## The region's clients come back at the height of the catching up

The flows begin two seconds after the restart, and are at full speed when the node is ready, two seconds later. All its clients then switch back at once, with empty pools. A request that finds no
connection opens one, so slow logins make more logins: 470 to 815 of them, where about 170 connections are needed. In the first run only us-east's clients had a higher p99, of 716 ms.

| Option | Verdict |
| --- | --- |
| Turn clients away until the node has caught up | It locks out those that know no other region. Not built. |
| Cut the intake in proportion to the clients' waits, and to 1 MB/s for each core in place of 4 MB/s | Kept, but too late by itself. The pools have grown before the queues show it: p99 was 764 ms, and one wait 2.2 s. |
| **Also take in only 1 MB/s for three seconds from when the node is ready** | 300 logins. It makes each return and each rebuild three seconds longer. |

| With one core in a region; one run each | p99 before; during | Longest wait | Healthy after |
| --- | --- | --- | --- |
| b611df48, after 130 s | 468; 625 ms | 1,153 ms | 13 s |
| With all three changes of this entry, after 100 s | 352; 380 ms | 852 ms | 19 s |

Those p99s are high before the return too. A node that uses over 60% of its core asks for no [attestations](attestations.md), and so a commit takes two trips.

### After fifteen minutes

The first such run, with a million accounts, had a p99 of 305 ms before and 387 during, and one wait of 1,258 ms. It was healthy after 67 s. The trace showed two more faults.

- **One flow sent 11 MB/s while the clients logged in,** and the other three kept to their 280 kB/s. Only an urgent flow ignores its share, and a flow is urgent for a second after any turn for a range that a majority seems to need.
  All its other bytes then rode along. They now keep to the share, and a follower leaves the front of the line once it is no longer needed. We did not find out which range had seemed to be.
- **The intake swung between 1 and 11 MB/s.** Queues show only once the core is full, and the flushes and merges for what has been taken in come a second later. The limit now stops rising at 70% of the cores, and falls from 80%.

| At 1,700 transfers/s; one run each | p99 before; during | Longest wait | Healthy after |
| --- | --- | --- | --- |
| One core in a region, no cap, 15 minutes, without those two changes | 305; 387 ms | 1,258 ms | 67 s |
| The same with them | 319; 307 ms | 979 ms | 131 s |
| Three nodes in a region on 16 cores, the default cap, 100 s, with them | 223; 224 ms | 868 ms | 52 s |
| Three nodes in a region on 8 cores, the default cap, 15 minutes, without them | 410 ms; **it collapsed** | 194 s | 138 s |

The price is a return that takes twice as long. At that pace an hour's absence would take a node of one core nearly nine minutes. The longest wait has little margin.

In the last row the 15 nodes, the relay and the load had filled their eight cores before the return, on a machine with a load average of 200 to 400. The load generator fell a minute behind, 93,588 transfers never finished, and every
answer was right. So that case **has not been shown.** An earlier try of the first row, on cores that other programs shared, collapsed during the outage and was stopped.

### After an hour

0.1.0 ran this once. The five nodes, the relay and the load shared eight cores, ahead of other programs that used those cores too. The machine's load average was 250 to 310 during the return, and all shared one disk.

```sh
regionfast bench return --secure --trace --ranges 2000 --rate 1700 --outage 1h --headroom 6 --ballast-gb 0 --cores-per-region 0 --memory 3GiB
```

| Target | Result |
| --- | --- |
| All ranges healthy within ten minutes | Met: 116 s. It was sent 1,054 MB by links of 5.3 MB/s, in place of about 8,700 MB that it had missed. |
| p99 within 20% | **Missed:** 361 ms against 239, which is 51% more. |
| No wait over 1 s | **Missed:** 1,236 ms. Two of the 116 seconds had such a wait. |
| 60% of the spare bandwidth used, as the benchmark asks | Missed: 52% |

None of the 6,358,218 transfers failed, and every answer was checked. The run took 7 GB of disk, and no node had more than 2,902 MiB of its 3 GiB.
[The timeline](results/2027-01-10-an-hour-away.csv) has each second. us-east is lost in second 10, and is started again at about second 3,612.

**The machine's noise is as large as what we wanted to measure.** Thirty stretches of the outage, each as long as the return, had p99s of 204 to 4,849 ms, with a median of 278. Seven were above the return's.
Three times all four survivors logged slow syncs together, and one transfer then waited 8.3 s. In two of the return's three worst spells, too, all five nodes queued at once. In the one with the longest wait, only the returning node did.

**It is not only noise.** The median second's p99 went from 213 to 258 ms, and was about 180 once the catching up had ended. The returning node used 1.1 to 1.5 cores, and its work waited 4 to 14 ms where the others' waited 3 to 5.
So a quiet machine might just meet the aim, or just miss it. That has not been tried.

As the cluster formed, the founder twice warned that it and a new node "do not have one history". The warning was false, and the nodes met within seconds.

## The returning node is everybody's nearest witness

With one node in a region, us-east is one of the two nearest witnesses of all four others. They chose it as soon as its time server spoke. But it can attest only once it leads its range,
which waits in line with hundreds of others. Meanwhile every commit first waited for a round of witnesses. In the simulator a payment from eu-central took 236 ms, against 163 while us-east was away.

A node now passes over a witness that does not lead its range, and so keeps the pair that it used in the outage. It does not pass over one that is only slow: from us-west, attestations by eu-west take longer than a round.

## Cutting the log stalled the shards

One to one and a half minutes after the loss, each survivor's shards stood still for 230 to 440 ms. That is when the log that was kept for the absent node lapses. Each range cut its log, and then copied the rest to
the head of the log with one read for each entry, although the cut had already freed the old segments. It happens once in an outage, and falls into the return only if that comes just then. A range now
copies its log only if it still has entries in those segments.
