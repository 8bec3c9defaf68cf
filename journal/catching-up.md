# Catching up in the bandwidth that live traffic leaves

Status: in use. This entry dates from c544c88. The log is now kept for only a minute: see [partial snapshots](partial-snapshots.md).

**Problem, and how we knew.** Raft sends a follower everything it lacks as soon as it answers. A node that is back answers for all
its ranges at once, and after a reboot it also polls four others about each. With 6,000 ranges, 45 s away and links capped at twice
their live traffic, the region had not caught up five minutes later, and the others had lost leases (commit `66abaf9`).

The comparisons are `regionfast bench return --ranges 6000 --rate 500 --accounts 200000 --ballast-gb 0.1 --outage 45s`, where each link gets 0.7 MB/s and the
region lacks 36 MB. They are single runs on eight virtual CPUs, of which the host took back the share given. The losers are in commit `4c1bbdb`, chosen by
`--node-env REGIONFAST_TRIAL_FIXED_RATE=BYTES` and `REGIONFAST_TRIAL_SNAPSHOTS_ONLY=1`.

## How fast

| Option | Healthy after | p99 of transfers, before and during | Sent | Spare used, fullest link | Host took |
| --- | --- | --- | --- | --- | --- |
| Unpaced | not in 240 s | 172 → 380 ms | 205 MB by then | 100% | 13% |
| Fixed, 1 MB/s on each flow | not in 240 s | 180 → 386 ms | 193 MB by then | 100% | 10% |
| Fixed, 0.25 MB/s | 87 s | 217 → 166 ms | 43 MB | 45% | 14% |
| **By the queueing that it causes** (`b3ecef6`) | 36 s | 178 → 168 ms | 35 MB | 85% | 10% |
| The same on a starved machine | 64 s | 185 → 287 ms | 48 MB | 58% | 30% |

A fixed rate is fine if someone knows the spare bandwidth, of each link, at each hour. One that is too high is not even faster, as appends that have queued
too long are sent again. An earlier round (`c5f868d`, on a busier machine) put them in the same order: 103 s at 0.25 MB/s, 65 s adaptive, and no end at 1 MB/s.

**The choice** is package `catchup`. A probe follows each few milliseconds' worth of bytes, and is answered once the receiver has
synced them, so it covers the link, the receiver's shard and its disk. Liveness pings were the plan. They come five times a second and
pass no disk; we did not try them. The receiver admits by answering, and shares out `--catch-up-rate` if that is set.

The controller was shaped on a model of one link, half full (`go test ./internal/kv/catchup -v`):

| Controller | Spare used | p99 of live traffic's queueing |
| --- | --- | --- |
| Cut above 10 ms; grow 1.5% more in each calm round | 73 to 86% | 36 to 67 ms |
| Hold while the queue drains; creep near the rate that last made one | 90 to 95% | 18 to 41 ms |
| ... but with answers 40 ms late a fifth of the time | 45% | 29 ms |
| ... cutting only after two bad rounds | 83% | 45 ms, and up to 84 ms without any lateness |
| ... cutting at once, and undoing it if the queue vanishes sooner than the cut can explain | 76% | 27 ms |
| ... but with answers late by 6 ms on average, and now and then by far more, as on a busy machine | 8% | 1 ms |
| ... with a target of 12 or 15 ms, not 10 | 60 or 81% | up to 34 or 51 ms |
| **... with 10 ms, and a cut that stands only if the next round is over the target too** | 82% | up to 28 ms |

## Why it used half of the spare bandwidth, and now nine tenths

At 60,000 ranges the flows used 43 to 58%, and on eight cores 34%. We blamed the controller's steady state. A trace of each round showed that to be about 70%, and three other causes:

- **The directory came more than once.** The returning node asked again every second while the answer, some 2.5 MB from one node, was still crossing the link. That filled it for 5 s.
  Now it asks again only when a sounding shows the answer lost, and the answer is [compressed](full-links.md). It stays unpaced, as the node cannot serve without it.
- **That burst left the flow a ceiling of 48 KB/s,** from which it crept up for 15 s. A queue that stays at the guaranteed rate is not the flow's, so it now starts afresh.
- **Ten waits for a core counted as the link's queue.** A probe's time at the receiver is now told apart, by when it came off the link, and may be four times as long.

With 1,000 transfers/s on eight cores, the first 20 s had carried next to nothing; now the link is full within 5 s, and the whole uses 88%. Announcements also named every range
to every follower whenever a node came or went, about 0.5 MB on each link each time. They now name only the leases that change, and a replica that is behind once it has caught up.

**The benchmark was part of the load.** Counting unhealthy ranges twice a second took a fifth of the busiest node's CPU, and held the directory's lock for 15 ms each time. It asks once
now, and a listing works on a copy.

## Log or snapshot

| | Sent | Healthy after |
| --- | --- | --- |
| **Log** | 35 MB | 36 s |
| Snapshots only | 140 MB | 117 s |

That is with only 100 MB of old rows; the gap grows with the data. The log loses for a small range that is rewritten all the time,
so a leader stops keeping it for an absent replica once it is over 1 MiB and twice the range's files. It keeps it all the same after a
split, since a snapshot of the left half would mean one of every other part too. The factor is a guess at compression, and is too low
for rows that compress very well. All of it is within a tenth of the disk.

## Holding a follower

A leader sends a follower all that it lacks. So one that is behind is held: it gets no live appends, its answers are not counted, and it is fed in turns (`kv/replica/lagging.go`).
Nothing is kept in flight for it, which is also why memory is flat.

- **Greetings come first.** Telling each range's replica that it may vote again costs about 128 bytes. Had that waited for the range's
  turn, the region would count for no majority until it had caught up. While greetings are on their way it neither polls nor campaigns.
- **A follower that a majority needs** goes to the front, past the cap. It is sent up to 32 KiB unpaced only if the others are gone, and not if they are merely slow.
- **Leases go home** as their ranges are done, at [the cluster's pace](pacing-moves.md).

## What failed, and wrong guesses

- *Leases last, at the flow's pace.* They cost the link little, so 12,000 went home in five seconds, with p99 at 500 ms.
- *A faster start* (256 KB/s, and half more each round) was to help tiny ranges. Rebuilding 6,000 of them took 7.5 s and not 8.4; and a
  return filled the links for four seconds. Unpaced, on open links, they take 3.1 s, at a p99 of 388 ms against 240. That price stays.
- *A leader gave up after 1.5 s without a lease,* while the follower that it needed was still catching up, and so did each next one.
- *A follower in line for long was not bound,* campaigned, and after three tries went back into doubt. Both were found by
  `TestTheCapHoldsUntilAMajorityNeedsTheNode`.
- *A new leader took an absent follower to lack all of its log,* and gave that up for a snapshot where four entries would have done.
- *Polls waited until the node could vote,* which takes time, which a cluster that has lost power may never have.

**Left open.** An entry is never cut, so one of a megabyte holds a slow link up for its whole length. Only leaseholders send, so the
region that took over sends twice as much as the others, whose links then idle. A shard sends one range at a time, so an eighth of a node's small ranges may wait behind a large one.
The log is read on the range's shard, so a cold disk would hold its transactions up.
Each lease that goes home stops its range for about 200 ms, and greetings make the first 5 s busy; when catching up takes under a minute, that is over 1% of transfers and shows in p99.
Rebuilding tens of thousands of tiny ranges is bound by CPU, for four changes of members each. Compactions behind ten flushes a second took 38% of the receiver's, so flushes
now come up to 500 ms apart; with that and the other changes, p99 in a rebuild went from 410 to 178 ms, but on a quieter host.

## A busy machine held flows at their guaranteed rate

With too few cores every probe is late by a varying amount, which reads as queueing, and flows stayed at 48 KiB/s. Ten nodes on four cores, with 6,000 ranges and 500 transfers/s
(`bench failover --region us-east`), had not settled over two minutes after the region's return, in two runs of two. The first cure, since replaced: a flow that had crawled for three seconds under delays that no other flow would cause
put up with more of them, up to 1 MiB/s; two runs of two settled, the whole benchmark taking under 200 s. **Two first tries failed the model:** a target that grew at any rate made live traffic wait 50 ms, and
one that grew at any crawl let five senders on a narrow link push each other to 93 ms.

## Jitter held them there again

On 75 separate machines, 2% of the ranges were still behind 60 s after a region's return, with 26 MiB to go. They recovered
at two to five a second, which at 21 KB each is about one flow at its lowest rate. The model confirmed the guess: delays that
average 10 ms are enough. They cause cuts, and are below the 30 ms at which the first cure began to count a crawl.

`go test ./internal/kv/catchup -run HeavyJitter -v` has 20 cases: two links, two round trips, and five kinds of delay.

| Controller | Spare bandwidth used | p99 of live traffic's queueing |
| --- | --- | --- |
| Before | 0 to 41%; under 10% in 16 cases | 1 to 2 ms |
| The target, and the window in which the least delay counts, grow with the jitter (0cead99) | 48 to 93% | 122 to 261 ms in every case |
| **A slow loop raises the guaranteed rate while some probe of each second meets no queue** (3abc8b6) | 40 to 97% | 2 to 3 ms in 15 cases, and 170 to 273 ms in five |

A larger target alone used under a third of a fast link's spare bandwidth in most cases, unless it was so large that live
traffic waited 100 ms. A long window finds a real queue late, every time. The guaranteed rate does so too, but only about once a minute:
it then stays at 60% of the rate that was too high. That overshoot is the price, and lasts a second or two. On a steady link
the guaranteed rate never rises, and the flow behaves as before.

**A wrong turn.** Raising the guaranteed rate after any cut that was undone made steady links overshoot too, to 258 ms. Only a delay
that falls by 20 ms within a round now counts as jitter.

## What 25 separate machines showed

At 13,500 to 15,000 transfers a second, some ranges were not healthy 35 s after us-east's return, and p99 meanwhile was
210 ms to 2 s. The links were wide there, so the limits were others than in the model. With these changes every range was
healthy after 12 s. They were made one after another, and none was measured by leaving it out.

| What was seen | Cause | Change |
| --- | --- | --- |
| One or two flows crept along for 30 s | Several cuts in a row left a ceiling far below the link's | Only the first cut of a series sets it (3c796af). In the model, 10 s after a stall: 25 to 46 MB/s of 50, and 0.2 to 4.3 before |
| The last ranges were all led by two machines that lost half of their CPU | A probe's waits for a core, at either end, passed for the link's queue | Three such waits are excused, up to 40 ms (2a10623) |
| The returning node took in 20 to 34 MB/s, queued for 20 to 90 ms, and refused transactions | A flow goes by its quickest probe, and some shard is always free | The receiver limits all senders by its clients' waits (535db18) |
| 12,000 leases took 20 s to go home, after their ranges had caught up | The two did not overlap | Those ranges come first, and leases move at 2% of the ranges a second (b0960ca) |
| On capped links, p99 of 550 to 790 ms in bursts | Greetings, and reports of health, were not paced | Each has a fixed rate (716e068) |

**A wrong turn.** 2a10623 took the sender's wait for a core from admission's delay. That is the longest of all the node's
queues, the links' included, so a flow that filled a link was allowed a longer queue for it. 491991d uses the wait for a core alone.

**The returning node's first seconds.** A profile showed 16% of its CPU in building the Raft library's node for each
replica, only to answer one heartbeat. A replica now starts and answers without it (5a12765).

**Left open: p99 during a short return.** On 25 machines it was 311 and 364 ms, against 226 just before. The region's
clients come back at once, while its nodes queue for 20 to 44 ms. And all its leases go home within ten seconds, each of which
stops its range for 165 to 235 ms: a trip for the handover, a vote, and the first entry. By calculation nearly 1% of the transfers
meet such a stop. We did not build the two remedies that we saw. Keeping clients away for the first seconds locks out those that
know no other region. Serving before the first entry has committed changes the argument for the safety of leases.
