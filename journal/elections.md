# Elections with one candidate

Status: built in 9e45204 (package `replica/lease`). The pre-votes come inside the support period, and the real vote after it.

**Problem, and how we knew.** At eb4638d a second region lost while the first caught up took 7 to 25 s to recover, or
never did, and a silent cut left a few hundred ranges without a leader for 5 s. A review reproduced both in the
simulator with no CPU cost at all, so they were faults of the election and not of load:

- A voter kept a pre-vote request for ever while it was bound to its leader. At the next failover it took up the old
  request, concluded that the first in line was behind, and campaigned against it.
- The line was by distance alone, so the region that was still catching up could be first.
- Every candidate got pre-votes, and a retry began a new term. Once a round outlasted the fixed timers, candidates threw
  away each other's terms. Three of four survivors must agree, so that went on for long.

## The design

1. **The leader names its successors,** in the announcements that it sends anyway, so naming costs four bytes and no
   message. The order is [placement's](spreading-leases.md), without the followers that are behind.
2. **The first in line asks for pre-votes.** Each later one waits 600 ms more. The pre-vote round is now ours and not
   the library's, so only the winner of that round builds a Raft node.
3. **A voter backs the best candidate that it has heard of,** by log and then by place in line. It does not stand
   meanwhile, and a worse candidate withdraws.
4. **A request is sent again in the same term,** to the voters that have not answered.
5. **A candidate whose log is too short names who should stand instead.** A cut drops the entries on their way, so this
   is the usual case for a busy range. A voter with a longer log does not stand by itself, since the first in line can
   often win without it, and the longest log is nearly always in the region that the leases should avoid.
6. **Backing lasts 2 s, and a resent request does not renew it.** After that the candidate still gets pre-votes, but
   nobody waits for it. So a candidate that can speak but not hear costs 2 s, once.
7. **Votes travel on the Control class,** in about 30 bytes each. A held request expires after 1.2 s.

None of this bears on safety. That still rests on Raft's real vote, and on no request reaching Raft while a promise
holds.

## The figures

All are simulated time. "Spread" is 3294105, which has the old election with the leases spread and held requests
expiring. Each cell is the range over all runs.

**A second region is lost while us-east is behind.** Seconds until every range has taken a write; each of the four
regions in turn, four seeds each (`go test ./internal/sim -v -run ASecondRegionIsLost`).

| Added to every message between replicas | eb4638d | Spread | One candidate |
| --- | --- | --- | --- |
| 250 ms | 3.9 to 17.3 | 4.3 to 9.1 | **3.8 to 4.1** |
| 500 ms | 13.4 to 19.2 | 10.3 to 18.8 | **5.8 to 6.1** |
| Nothing, but the links are capped at twice the live traffic | cannot be simulated | 2.7 to 3.2 | 2.7 to 3.3 |

The last row took 3.1 to 3.7 s with 2,000 ranges and 1,000 writes a second.

**A region is lost.** Seconds until every range has a leader (`-run SoonAfterALoss`, with the `-elections` flags).

| | eb4638d | Spread | One candidate |
| --- | --- | --- | --- |
| 500 ranges, cut, 100 ms added; each series stops at its first loss over 3 s | 1.9 to 6.2 (12 losses) | 1.9 to 3.3 (27) | **1.9 to 2.6** (42) |
| 60,000 ranges on five nodes of two cores, 2,000 writes a second, cut; five losses | 1.6 to 4.4 (no CPU cost) | 1.8 to 2.1 | **1.8 to 2.0** |
| The same, killed | not run | not run | 1.7 to 1.8 |

The 60,000-range runs are one seed each, with the simulator's check of all pairs of leases switched off. The simulator
does not charge for building a Raft node, nor model TCP's slow start on the Control connection, which is otherwise idle.

In four runs of half an hour, with 1,300 pauses of 400 ms each and 1% of all messages lost, no lease moved
(`-run ShortPauses -elections.pauses 1300 -elections.ranges 5 -elections.rate 5`).

One run on real processes, five nodes and 60,000 ranges, is good only for its counts: the machine's load average was 115
on 32 cores. us-east was cut off, and its 12,014 ranges were won in exactly 12,014 elections, 4,002, 4,106 and 3,906 in
the three regions, within about 4.5 s.

## What failed, and wrong guesses

- *A voter that backs the first candidate it hears, and no better one.* That makes two pre-vote quorums impossible, and
  was our first build. But where a range has a bare quorum and one voter turns up late, the backings expire at different
  times, and voters wait on candidates that the others have given up. `TestARefusedSnapshotDoesNotStallALeader` missed
  its 10 s. With a total order, the best candidate always gets everybody.
- *Spreading alone made the second loss worse* in two regions of four at 250 ms, since a region that is behind is then
  first in line for a third of the ranges.
- *The cost.* A deaf first in line now takes 3.8 s where it took 1.7, as the old election waited for nobody.

## The support period is stored

Promises are not stored, so a restart waits them out. It used its own binary's period, which a rolling upgrade to a
shorter period would have broken. The log now has a note of the period (`kv/replica/support.go`). A longer period is used
only once the note is durable, and a shorter one is noted only once the old promises have lapsed. A folder that
may be a copy has the copy's note, so it waits for the longest period that any release has had.

## Support lasts 1.2 s

The figures above are for a period of 1.5 s. Waiting for it to lapse was three quarters of a failover, so 717197d shortened it.
A lease now moves only if no ping arrives for 1.2 s. A pause of 400 ms, with the interval between pings, makes a gap of 600 ms,
which leaves as much again for lost packets. The half-hour scenario with pauses and losses still moves no lease, under four seeds.
[The results](results/2027-01-01-returns.md) have the runs on real processes.

## Pre-votes inside the support period

[A timeline of the model's loss](seconds-of-a-loss.md) showed its leases arriving 1.5 to 2 s after the cut, where support lapses after 1.0 to 1.2. A busy range is among the last:
its first successor often lacks an entry, and finding the nominee takes a round and a half more.

A pre-vote binds nobody and raises no term, so it need not wait for the lapse. A node now marks its support for an overdue peer as *lapsing* for the last 400 ms.
Replicas that follow that peer then stand, grant, refuse and nominate as usual. The candidate asks Raft for votes only once it is free, and voters hold that request until they are.
So the argument for safety is unchanged. If the peer is heard from in time, the candidate withdraws and all forget the election.

These are the simulator's seconds until every range has a leader, over twelve losses each (`-run SoonAfterALoss`).

| | Before: least, median, most | With early pre-votes |
| --- | --- | --- |
| Killed, with 100 ms added to each message | 1.73; 1.85; 1.89 | 1.42; 1.48; 1.55 |
| Cut, with the same | 1.70; 1.81; 2.24 | 1.43; 1.55; 2.22 |
| Cut, with nothing added, at 300 writes a second | 1.29; 1.55; 1.73 | 1.28; 1.47; 1.73 |

The slowest cuts are those in which some range needs a nominee. Its two pre-vote rounds do not fit in 400 ms.

**The cost.** A silence of 0.8 to 1.2 s now costs a round of pre-votes for each of the node's ranges. If the node comes back between the lapse of the candidate's
support and that of the others, the candidate has raised its term, and the lease moves. Before, that needed a quorum to have lapsed.

**A mistake on the way.** The later successors' turns first counted from the early start too. One with a longer log could then stand just as the first asked for its votes.

## What it would take to vote inside the support period

With the period of 1.5 s, a failover took 1.8 s. About 1.4 of that is waiting for support to lapse, and the two rounds come after it. They could run meanwhile:

1. When a node's answer is 400 ms late, a voter freezes its support for it. `liveness` must then never extend that
   epoch, and must store nothing, as a restart already waits out the period.
2. A voter with frozen support may vote at once, and sends the frozen `Until` with its vote.
3. The winner starts `maxServed` at the highest `Until` among its voters, its own included, and serves no read until
   that is past. Its voters meet the old lease's quorum, so the old lease ends below that. Commit wait covers the
   writes.
4. Everything else that assumes "elected implies the old lease is over" must take the bound too: the proofs in
   `Voter.ReleaseBy` and `releaseByDirectory`, a transfer or a split by the new leader, closed timestamps, a merge, and
   a third leader, who must inherit the bound through the log. A joint configuration needs it from both halves.
5. The simulator's `checkLeases` must allow a free voter under a lease, and check the bound instead.

That gains about 0.4 s. Reaching 1 s also needs a period of about 0.9 s with pings every 100 ms. And freezing at 400 ms
would move leases on the very pauses that must move none, so the threshold would have to be about 800 ms, which leaves
little of the gain. It changes the argument for the safety of leases, so it needs a model and a review first.
