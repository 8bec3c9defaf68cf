# Catching up in the bandwidth that live traffic leaves

**Problem, and how we knew.** Raft sends a follower everything it lacks as soon as it answers. A node that is back answers for all
its ranges at once, and after a reboot it also polls four others about each. With 6,000 ranges, 45 s away and links capped at twice
their live traffic, the region had not caught up five minutes later, and the others had lost leases (commit `66abaf9`).

All runs here are `regionfast bench return --ranges 6000 --rate 500 --accounts 200000 --ballast-gb 0.1 --outage 45s`, where each
link gets about 0.8 MB/s and the region lacks 36 MB. They are single runs on a 32-core machine that other work kept at a load
average of 60 to 190, so a difference of ten points in p99 means nothing. The losers are in commit `c5f868d`, chosen by
`--node-env REGIONFAST_TRIAL_FIXED_RATE=BYTES` and `REGIONFAST_TRIAL_SNAPSHOTS_ONLY=1`.

## How fast

| Option | Healthy after | p99 of transfers, before and during | Of reads | Spare used, fullest link |
| --- | --- | --- | --- | --- |
| Unpaced, on the Live class | not in 300 s | stopped before it gave figures | | |
| Fixed, 1 MB/s on each lane | not in 90 s | 183 → 398 ms | 175 → 604 ms | 99% |
| Fixed, 0.25 MB/s | 103 s | 215 → 202 ms | 180 → 181 ms | 41% |
| **By the queueing that it causes** | 65 s | 203 → 213 ms | 182 → 192 ms | 57% |
| The same, with the changes below | 42 s | 199 → 176 ms | 185 → 191 ms | 71% |

A fixed rate is fine if someone knows the spare bandwidth, of each link, at each hour. One that is too high is not even faster: it
sent 88 MB where 45 do, as appends that had queued too long were sent again.

**The choice** is package `catchup`. A probe follows each few milliseconds' worth of bytes, and is answered once the receiver has
synced them, so one number covers the link, both shards and the disk. Liveness pings were the plan. They come five times a second and
pass no disk; we did not try them. The receiver admits by answering, and shares out `--catch-up-rate` if that is set.

The controller was shaped on a model of one link, half full (`go test ./internal/catchup -v`):

| Controller | Spare used | p99 of live traffic's queueing |
| --- | --- | --- |
| Cut above 10 ms; grow 1.5% more in each calm round | 73 to 86% | 36 to 67 ms |
| Hold while the queue drains; creep near the rate that last made one | 90 to 95% | 18 to 41 ms |
| ... but with answers 40 ms late a fifth of the time | 45% | 29 ms |
| ... cutting only after two bad rounds | 83% | 45 ms, and up to 84 ms without any lateness |
| **... cutting at once, and undoing it if the queue vanishes sooner than the cut can explain** | 76% | 27 ms |

## Log or snapshot

| | Sent | Healthy after |
| --- | --- | --- |
| **Log** | 45 MB | 65 s |
| Snapshots only | 142 MB | 141 s |

That is with only 100 MB of old rows; the gap grows with the data. The log loses for a small range that is rewritten all the time,
so a leader stops keeping it for an absent replica once it is over 1 MiB and twice the range's files. It keeps it all the same after a
split, since a snapshot of the left half would mean one of every other part too. The factor is a guess at compression, and is too low
for rows that compress very well. All of it is within a tenth of the disk.

## Taking a follower from Raft

The library cannot be told to send a follower so many bytes. So the leader keeps that follower's answers from it, drops its appends, and
builds appends by hand (`replica/behind.go`). Raft then holds nothing in flight for it, which is also why memory is flat.

- **Greetings come first.** Telling each range's replica that it may vote again costs about 128 bytes. Had that waited for the range's
  turn, the region would count for no majority until it had caught up. While greetings are on their way it neither polls nor campaigns.
- **A follower that a majority needs** goes straight to Raft if it lacks under 32 KiB, and otherwise to the front, past the cap.
- **Leases go home at 500 a second** from each node, as their ranges are done.

## What failed, and wrong guesses

- *Leases last, at the lane's pace.* They cost the link little, so 12,000 went home in five seconds, with p99 at 500 ms.
- *A faster start* (256 KB/s, and half more each round) was to help tiny ranges. Rebuilding 6,000 of them took 7.5 s and not 8.4; and a
  return filled the links for four seconds. Unpaced, on open links, they take 3.1 s, at a p99 of 388 ms against 240. That price stays.
- *A leader gave up after 1.5 s without a lease,* while the follower that it needed was still catching up, and so did each next one.
- *A follower in line for long was not bound,* campaigned, and after three tries went back into doubt. Both were found by
  `TestTheCapHoldsUntilAMajorityNeedsTheNode`.
- *A new leader took an absent follower to lack all of its log,* and gave that up for a snapshot where four entries would have done.
- *Polls waited until the node could vote,* which takes time, which a cluster that has lost power may never have.

**Left open.** An entry is never cut, so one of a megabyte holds a slow link up for its whole length. Only leaseholders send, so the
region that took over sends twice as much as the others, whose links then idle. The directory and the first announcement reach a
returning node unpaced.

## A busy machine held lanes at their floor

With too few cores every probe is late by a varying amount, which reads as queueing, and lanes stayed at 48 KiB/s. Ten nodes on four cores, with 6,000 ranges and 500 transfers/s
(`bench failover --region us-east`), had not settled over two minutes after the region's return, in two runs of two. Now a lane that has crawled for three seconds under delays that no other lane would cause
puts up with more of them, up to 1 MiB/s; two runs of two settled, the whole benchmark taking under 200 s. **Two first tries failed the model:** a target that grew at any rate made live traffic wait 50 ms, and
one that grew at any crawl let five senders on a narrow link push each other to 93 ms.
