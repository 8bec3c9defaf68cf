# Margins for a machine that stops with its clock

Status: replaced by [witnesses](stopped-clocks.md). The code is in 5e2a1ea6. How a node notices a stop is still as described here.

**Problem.** A node advances the time servers' last replies by its own monotonic clock. A hypervisor can stop that clock
with the machine, as QEMU does for a live migration. The node wakes with a `Latest` that is too low by the length of the
stop, P. It then reads below commits that were acknowledged meanwhile:
[100 ms were enough](bugs/y10-paused-machine-gave-stale-reads.md).

## What can show a stop

| Witness | Verdict |
| --- | --- |
| The wall clock, `CLOCK_BOOTTIME`, Go's monotonic clock | They all come from the one counter that has stopped. A guest that is told of a suspend is already handled. Comparing them would have passed the reproduction, which stops only the raw clock, and would have mended nothing. |
| A gap between two ticks of a watchdog | By the stopped clock there is none. |
| A peer's `Earliest`, on any message | Proof, if it is above this node's `Latest`. But its absence proves nothing, since the message may be older than the stop. |
| The reply to a poll that was sent after the moment in question | Proof of a stop if its lower bound is above `Latest`. Proof that `Latest` was high enough if its upper bound is not. |

So until it has made a round trip, a woken node is in exactly the state of one that never stopped. Whatever it does
without a round trip is safe only for a P that a margin covers.

## Each role

A stop makes `Earliest` too low, which is always safe. Only the uses of `Latest` need thought.

| Role | What a low `Latest` does | Rule | Safe for |
| --- | --- | --- | --- |
| Commit wait; a follower's support; closed timestamps | Nothing. They use `Earliest`. | | any P |
| A restart that waits out its promises | Nothing. Its polls were all sent after the last run had ended. | | any P |
| A new leaseholder | It writes below what the old one served, which breaks even serializability. | Votes, releases and handovers carry the sender's `Earliest`. | any P |
| A gateway that reads | It misses commits. | The leaseholder marks the reply if a later write exists, and the gateway then checks its clock. | any P |
| A gateway that names a time for others | A backup, an exported snapshot or an LSN misses commits. | It [checks its clock first](bugs/new-woken-node-named-an-old-time.md). | any P |
| A gateway that writes | It is ordered before an acknowledged commit. | A conflict orders it anyway. Besides, the leaseholder stamps no lower than its own `Earliest`. | any P, if the leaseholder is another node |
| A gateway with its own lease | The lease may have gone to another. | A reply is marked, too, if the lease ends within `MaxPause`. | `MaxPause`, and any P [once it has noticed](bugs/new-old-leases-after-a-noticed-stop.md) |
| A gateway with a read lease | The lease may have run out. | It stops `MaxPause` before the end. | the same |
| The catalog's lease | The same. | A holder stops `MaxPause` before a changer may take its lease for ended. | `MaxPause` |
| Bounded staleness | The read is P older. | The snapshot is `MaxPause` younger. | `MaxPause` |
| A time server | Others advance its last reply too far. `Earliest` can rise only to the next honest lower bound, so the promise is missed by at most the skew between two counters: up to 61 µs in the simulator, in clusters of three nodes in one region. | A node drops a lower bound that a reply makes unlikely. A server that has been set back starts again at once, so that lagging counters do not add up to a majority. | one machine at a time |

## What cannot be done

**No margin covers every P.** Let a node be gateway and leaseholder, and stop until its lease has gone and a write has
been acknowledged. It answers the next read with no trip, as it would have without the stop.

**Two transactions without a conflict cannot be kept in order for free.** Let T1 begin and end during the stop, on other
nodes. T2 begins on the woken node, on a range that it leads. Its timestamp is fixed before any message is sent. To be
above T1's it must be P ahead of `Latest`, and then every commit waits P longer. A read through the node's own lease has
the same limit: it is right in its own rows, but does not push later writers of those rows above T1.

**A small loss cannot be told from a slow link.** A node suspects a stop if a reply, given half of the quickest round
trip for its way back, is 5 ms above its upper bound. A smaller loss leaves `Latest` near the true time or above it. Every
`Earliest` is behind the true time by the way from its third-nearest server, so in five regions that is harmless.

## What is left of a short stop

Each of these has a counterexample in `sim/stoppedclocks_test.go`, which is expected to fail. The prices are worked out from
the round trips. None of these remedies was built.

| Case | Counterexample | What would close it, and its price |
| --- | --- | --- |
| The node's own lease | us-east acknowledges a write. us-west wakes 77 ms later and writes another range, 151 ms below it. The test drops its pings, as a client can be read before them. | The timestamp is fixed before any message, so it must be 300 ms ahead, or be open to a veto. A veto needs a poll in every commit. It also needs a second round: once every record exists, recovery may commit the transaction without its gateway. Followers could instead each raise the timestamp, but then two majorities give two timestamps, and choosing one is that second round. |
| Two nodes | The node with three seats wakes 284 ms behind the other's `Earliest`. | It would have to hear from the other to have time. Its interval would grow from nothing to a round trip, which commits wait out, and time would end with either node. |

## Witnesses that vouch

The first check took a moment for good once one quick reply had not contradicted the bounds. That left three stale reads.

| Case | Counterexample |
| --- | --- |
| Two stops at once | eu-west checked its clock against eu-central, which had lost as much, while the others' news was lost. |
| Congested polls | Replies and pings came 400 ms late, so none showed a loss of 300 ms. |
| The first half second | A poll spanned a stop of 100 ms, and seemed to take 30 ms in place of 130. `Latest` stayed below what was past. |

All three looked at a reply's lower bound, which a slow way back lowers. Its upper bound does not depend on the way back:
the counter was read after the poll left. So a reply now *vouches* if its counter, less half of the quickest trip, is at most
5 ms above the lowest `Latest` of the unchecked moments. Two time servers must vouch, or one if that makes three seats with the
node's own. If they answer for 1.5 s without vouching, the node gives up its bounds.

| Option | Verdict |
| --- | --- |
| Refuse slow replies as witnesses | Overtaken reads would wait for as long as the congestion lasts. |
| Move an overtaken read up whenever one poll does not vouch | One late packet would fail a report with `40001`. Any later poll can vouch as well, since a loss stays. |
| The leaseholder as the witness | It may be the node that has stopped. |
| All four other time servers | Covers any number of stops, but every check waits for the farthest region, and for a dead one. |
| **Two that vouch** | Built. |

The price, in simulated time, from 24 seeds of 12 s. Both builds ran the same seeds.

| Committed transactions | Before: count, median, p99 | After |
| --- | --- | --- |
| 6 clients: read-only | 3,134; 65.5 ms; 0.85 s | 3,090; 65.8 ms; 1.04 s |
| 6 clients: transfers | 1,697; 98.1 ms; 1.45 s | 1,620; 98.2 ms; 1.41 s |
| 16 clients on two hot rows: read-only | 5,306; 70.8 ms; 1.22 s | 5,144; 70.9 ms; 1.05 s |
| The same: transfers | 2,010; 205 ms; 2.01 s | 1,892; 234 ms; 2.22 s |
| The same with two nodes in each region: read-only | 5,142; 71.1 ms; 1.05 s | 4,857; 71.2 ms; 1.06 s |
| The same: transfers | 1,967; 239 ms; 2.06 s | 1,812; 239 ms; 2.38 s |

So clients that read rows which others are writing got 1 to 8% less done. A transfer that reads nothing pays nothing.

**A wrong guess.** At first a node that gave up its bounds had no time until three seats had answered anew. In an overload
after a region's loss, that happened twice. Each time the node then took a congested trip for the quickest, so that quicker replies
looked like stops: 27 false alarms followed, and leases lapsed. It now keeps the quickest trip, and only raises its upper bounds
to those of the last replies. A transaction that starts again therefore checks its new timestamp too.

Polling two servers every 10 ms made 6,400 messages a second on 20 nodes. Polls ahead now go three times in a round trip.

## What the simulator excuses

It first excused every transaction of a node for 2.5 s after a stop, and any stop of up to 80 ms for ever, through restarts.
Now a node's `Latest` is excused until it counts a pause or restarts, and for two seconds at most. Only a stop that is shorter
than the way from its nearest other time server, plus 5 ms, is excused for longer. A transaction is excused only if it
touches a key whose lease its gateway had at its start, its commit or its end.

One of the first 500 seeds of `-episode migrations` then failed: 7310163, for
[a lower bound that outlived a time server's stop](bugs/new-stopped-time-server-kept-its-lower-bound.md).
So did one of the next 800: 7320763, for [a stop just above the stated limit](bugs/new-short-stop-went-unnoticed.md).

## The options

| Option | Cost | |
| --- | --- | --- |
| Add P to every `Latest` | 300 ms on a commit of 70 to 150 ms. The only one that keeps every order. | not built |
| Read at `Latest` + P | The read high-water mark then costs the writers the same. | not built |
| Every node announces its `Latest`, and a commit waits for all of them or for P | The same guarantee. But all-to-all messages every few milliseconds, and one slow node delays every commit. | not built |
| An uncertainty interval of P, with a restart on any write inside it | Each read of two hot rows makes a second trip, and read-only transactions fail with `40001` on healthy clocks. | not built |
| The leaseholder compares the read's timestamp with its own `Earliest` | It sees nothing if it is the node that stopped, and takes every queue for a stop. | not built |
| Check the clock before every strong read | A trip to the nearest other time server: 30 to 40 ms with one node in a region. | not built |
| **Check it only if the leaseholder knows of a later write, and poll ahead while that is common** | See below. | built |

The mark needs no look at storage. A commit is past by the time that it is decided, so on healthy clocks a range's newest
commit is rarely above a fresh snapshot. When it is, the snapshot is old enough to have been checked. Undecided writes are
in the lock table, and are compared by key.

`MaxPause` is 300 ms, which is QEMU's default limit on a migration's downtime. A longer one would keep a read that may
be two seconds old from using a follower.

## What it costs

These are simulated times, from 24 seeds of 20 s with five regions, in which clients read and transfer among a few rows. Both
builds ran the same seeds.

| | Before: median, p99 | After |
| --- | --- | --- |
| 6 clients: read-only transactions | 70.7 ms, 1.09 s | 71.2 ms, 1.17 s |
| 6 clients: transfers | 97.7 ms, 1.33 s | 97.6 ms, 1.47 s |
| 16 clients on two hot rows: read-only transactions | 91.4 ms, 1.23 s | 91.2 ms, 1.19 s |
| The same: transfers | 131.5 ms, 1.67 s | 131.4 ms, 1.54 s |
| From the loss of a region until every range takes a write, 159 losses | 1.7 s, 4.4 s | 1.6 s, 2.3 s |

The last row's p99 is of two runs. With other seeds the new build took 4.4 s as well.

- A prepare reads the clock once more at its leaseholder, and a transaction that reads does so twice more at its gateway.
- The first overtaken read after a quiet second waits for a trip to the second-nearest other time server.
- While reads are overtaken a node sends 100 polls a second to each of [two time servers](the-beat.md), in place of 4. In a large cluster it sends
  fewer, so that a server gets at most 10,000 a second.

## What failed, and wrong guesses

- The first version took only contradicting bounds for a stop. In 5 of 200 seeds a node 130 ms from the nearest other time
  server lost 100 ms, and kept a `Latest` that was 20 ms below what was past.
- The second looked for a rise of both bounds, and the third for a reply that beat the quickest trip. Both missed most of
  those seeds. A poll that is under way during the stop seems to take 30 ms in place of 130, and that one reply raised the
  lower bound and spoiled the quickest trip. Letting each trip take a sixteenth off still failed 2 of 1,500 seeds,
  as a dozen extra polls span one stop. Now it falls by a sixteenth in each period, from a view's first half second on.
  Two seconds there let a node that had just restarted miss a stop.
- The catalog's margin was first the changer's to wait. A change beside a half cut-off holder then took over 10 s in 9 of 48
  seeds, where it had in 1. The holder's lease is renewed seconds ahead, so there the margin is free.
- A time server that lagged by less than the interval's width did not start again. With three nodes, the next stop
  elsewhere then set back three seats of five.
- Replies carry the mark, and not the leaseholder's time. A reply's time misses any stop that is shorter than its way
  back, which is 75 ms from the farthest region.
- A veto was considered: a gateway that notices during a commit would abort it. It closes the last gap only if every
  commit waits for a poll, and it would add an exception to "committed once every record exists".

## A short stop that one of two nodes did not notice

Seed 800028699 fails at dc9547d4. In a cluster of two, the node with two seats stops for 28 ms while the other is cut off from
some traffic. The way between them is 15 ms, so the simulator demands that the stop be noticed within 2 s. When those end,
a node's `Latest` is still 9.3 ms below a timestamp that is past. The run stops at that check, so it shows no wrong answer and
rules none out. A guess, not tested: the node's uncertainty grew during the cut and hid the stop. The check is unchanged, and
`TestOneOfTwoNodesNoticesAShortStopDuringACut` replays the seed as an expected failure.
