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

## The returning node is everybody's nearest witness

With one node in a region, us-east is one of the two nearest witnesses of all four others. They chose it as soon as its time server spoke. But it can attest only once it leads its range,
which waits in line with hundreds of others. Meanwhile every commit first waited for a round of witnesses. In the simulator a payment from eu-central took 236 ms, against 163 while us-east was away.

A node now passes over a witness that does not lead its range, and so keeps the pair that it used in the outage. It does not pass over one that is only slow: from us-west, attestations by eu-west take longer than a round.

## Cutting the log stalled the shards

One to one and a half minutes after the loss, each survivor's shards stood still for 230 to 440 ms. That is when the log that was kept for the absent node lapses. Each range cut its log, and then copied the rest to
the head of the log with one read for each entry, although the cut had already freed the old segments. It happens once in an outage, and falls into the return only if that comes just then. A range now
copies its log only if it still has entries in those segments.
