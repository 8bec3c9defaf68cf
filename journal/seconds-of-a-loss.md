# Where the seconds of a loss go

**Status:** a record of measurements, and of five changes that are in use. **None of them has been timed alone on a quiet machine.**

**Problem.** [The model's cut at 12,000 transfers a second](results/2027-01-10-first-speed-work.md#losing-us-east) had a longest wait of 7 to 8 s, where 6 are required.
We counted what the pools and the nodes of each region did in each half second, and recorded every try of the slowest requests.
[A patch](results/loss-timeline.patch) has those counters, and the switches of the trials below.

## The timeline

This is us-central, which gets the lost region's clients, in the calmest of six cuts on a machine of 32 cores. It had 500,000 accounts, and was the fourth of the trials below. It is due 9,600 requests a second, half of them reads, and
5,400 transfers of the sweep. Its pools begin with about 700 connections, and may have 3,500.

| Until, s | Cores busy, % | Answers a second | Logins a second | Connections | Requests in its pools' lines | Timeouts there, a second | us-west's leases |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5 | 94 | 400 | 1,300 | 1,300 | 4,500 | 0 | 7,200 |
| 1 | 93 | 300 | 1,600 | 2,100 | 8,200 | 0 | 7,200 |
| 1.5 | 94 | 3,900 | 400 | 2,300 | 15,000 | 0 | 7,200 |
| 2 | 95 | 4,500 | 400 | 2,500 | 17,100 | 2,400 | 9,600 |
| 3 | 93 | 5,000 | 400 | 2,800 | 18,900 | 11,000 | 9,600 |
| 4 | 95 | 9,700 | 100 | 2,900 | 14,700 | 9,100 | 9,600 |
| 6 | 95 | 9,300 | 250 | 3,400 | 12,100 | 4,900 | 9,600 |
| 8 | 96 | 11,700 | 0 | 3,500 | 7,500 | 900 | 9,600 |
| 10 | 96 | 12,200 | 0 | 3,500 | 2,300 | 0 | 9,600 |

| Part | Took | Its floor |
| --- | --- | --- |
| Detection: gateways hold calls back, and us-east sends its clients away | 0.2 to 0.7 s | inside the next part |
| The lapse of the leases | 1.0 to 1.2 s | the same, while a pause of 400 ms must move no lease |
| Elections, up to the first entry | 0.4 to 0.8 s | two rounds, 0.26 s |
| A first write, from us-central | 0.25 s | 0.2 s |
| The backlog | 5 to 6 s | see below |

So the floor with idle cores is about 1.7 s. Elections were never behind: all were over after 2 s, and the profile hardly shows them. Recoveries did not show in it either.

**The rest is CPU.** When the leases arrive, 17,000 requests wait. us-central answers at most 12,000 a second, and us-west 8,400 of which it is due 4,800. So the two work off about 6,000 a second, and a backlog that was served in
order would keep nobody for much over 3.5 s. In the first four seconds, us-central spent 2.0 of its 11 core-seconds on logins. Its answers would have cost about 5.5 in a steady state. Refusals, repeats and smaller batches took the rest.

**The longest waits never reach a node.** Each of the slowest requests timed out in us-central's line, then in us-west's, and so on in turns, up to its last try. No rule of a node can order those.
That lottery lasts for as long as both lines are longer than a second. The clients never try Europe, whose cores are then 80% busy.

## Trials

These are six cuts of one cluster, in this order. **Its cores waited 135 s for the host,** and the counters show stalls of the generator or of the whole machine in the first, second, third and fifth. So they rank nothing.

| Trial | Longest wait, s | Waits over 2 s |
| --- | --- | --- |
| As it was | 19.5 | 149,497 |
| Logins get all the CPU that transactions leave, and commits in doubt get `40003` at 0.7 s | 18.6 | 90,496 |
| Those, with `40003` at 0.3 s, and calls without a leaseholder refused after 20 ms | 16.1 | 59,613 |
| The second trial, with no limit on an address's logins | 7.7 | 12,822 |
| As it was | 17.6 | 88,182 |
| The second trial, with 3% for logins on full cores | 8.9 | 15,999 |

The counts of the first two seconds say more.

- **`40003` for commits in doubt saves the pool, and is in use** (`kv/route/cutoff.go`). The sweep fills all of us-central's connections with commits to the lost leaseholders. Without the change, about 750 timed out together.
  With it, under 50 did. Each is a login saved, or 0.8 core-seconds in all. The cost is that a patient client gets `40003` where it would have had a commit, and that the attempt needs a recovery.
- **A larger share for logins gained nothing that we could see.** We had thought that the cores idled until the elections. They were 85 to 94% busy.
- **Refusing at once** served more healthy requests in the first second, but cost 3,000 to 5,000 refusals a second, and the line was as long after 2 s.
- **No limit on an address** is ruinous when the client lacks CPU. On a crowded machine it finished next to no login for ten seconds.

[The pre-votes now come before the lapse](elections.md#pre-votes-inside-the-support-period), which takes up to 0.3 s from the elections.

## What a login costs

A login by certificate took about 0.9 ms of a busy core. These are its parts, from eight profiles of losses.

| X25519 | ML-KEM | The client's signature | Its chain | The node's signature | The rest of TLS, with its system calls | The session | The rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 13% | 12% | 8% | 15% | 6% | 26% | 6% | 14% |

We made none of them cheaper. Only the chain could be skipped, by remembering it, and that would be a second way to trust a certificate for 2% of a loss's CPU. Choosing plain X25519 would give up the protection against quantum computers.
A resumed session still needs the key exchange, and neither pgx nor libpq keeps tickets. Preparing the eleven statements was under a twentieth of a login.

## A stall and a surge

`regionfast bench stress stall` and `surge` are new. These runs had five nodes of one core each, with TLS and `--peak 3500`, on a machine with a load average of 100 to 300. That peak was assumed, and not measured.

After a stall every connection is gone. A node logged in about 190 a second, and reached its peak only at about 1,000 connections, so the ramp took five seconds.
**A fifth of its handshakes were wasted.** A pool's dials all time out together and are repeated together. Those whose turn came late in their second were finished just as the client left.

**The choice** (`sql/pgwire/pacing.go`). A login counts as fresh for 250 ms, and not 550. One whose turn comes 0.6 to 1.1 s after the kernel received its request is held until 1.1 s, and dropped if its client has left by then.
A patient client loses up to half a second, in a queue that was 0.6 s long already.

| Stall of 5 s; a row is one run | Handshakes | Wasted | Worst 5 s, % of the peak | Backlog, s | Then normal after, s |
| --- | --- | --- | --- | --- | --- |
| As it was | 10,626 | 2,218 | 47 | 13 | 2 |
| **The choice** | 9,561 | 98 | 82 | 9 | 1 |
| The choice again | 7,916 | 150 | 80 | 6 | 2 |
| The choice, and an address's limit goes only by the client's own delay | 9,900 | 335 | 56 | 9 | 2 |
| That limit and 250 ms, with nothing held | 9,644 | 1,342 | 42 | 17 | not within the run |

The counts are to be trusted, and the rates are not: the same build's worst five seconds varied from 19 to 58%. The other limit doubled the logins of a node with too few connections, but its commits rose no sooner.
The worst five seconds begin at the thaw, and include the elections and a second of every core for logins. So 90% is out of reach there unless the cluster can commit well above its peak.

Twice the peak for ten seconds, without the change, gave 53 and 67% in the worst five seconds, and was normal 2 s after its backlog. Its only run with the change collapsed, and so did a stall without it.

**Those two collapses were of another kind.** The nodes committed 1 to 3% of their peak. In the surge they used half a core, with no wait for one. Their queues were 25 to 250 ms long from before the trouble, so every window stayed at its smallest.
We take the shared disk for the cause, but the logs were gone. The simulator shows the same with syncs of 200 ms: 418 commits a second of 800 offered, at a third of the CPU, and a growing backlog.
A sync takes as long for few commits as for many, so the smaller windows gained nothing.

**The choice,** which has [since been replaced](busy-ranges.md#what-was-deleted). If the smallest window has not shortened the waits for disks and replication within half a second, on idle cores, those waits count a quarter until they are short again.
The same simulation then commits all 800, with a p99 of 0.7 to 1.5 s. It was not run on real nodes. Syncs of over about half a second still leave the windows at their smallest. A disk that is slow because it is full of work now gets queues that are up to four times as long.

**A client without CPU cannot be helped.** With the generator on the nodes' own eight cores, a loss at 2,500 transfers a second never ended. The generator took 100 to 360 ms to answer an invitation, and spent its time on 5,000 dials
a second, while the nodes' queues were 3 ms. That may be what happened to the model on a busy host.

## A region's first node

After a kill, three nodes of a region opened their ports up to two seconds apart. Clients come home as soon as one answers. Those that it refused with `53000` came back to it, so nothing bounded their wait.
A node now refuses with `57P03` while at least half of its region's nodes are down, and another region's are not (`placement/shorthanded.go`). This has unit tests, and was not measured under load.
Keeping the port shut until the neighbours are up was not built. It would need a time limit, and would not help after that.

## A loss with no CPU to spare

One check loses a region with the whole cluster and its load on four cores, at 3,600 transfers a second. The machine was crowded, and in seven runs of nine the cluster did not hold that rate even before the loss:
in two of four with these five changes, and in all five without. **In the other two, both with the changes, the longest waits were 20.8 and 34.5 s, and the second left 11,557 transfers unanswered.** So there is no older run to compare those with.
At half the rate, side by side, the longest waits were 3.9 and 7.8 s without the changes, and 5.3 and 4.4 s with them.

## What stands in the way

- us-central still takes twice its share of clients, and us-west the overflow. Only the clients could use Europe.
- The wait follows the spare CPU of those two regions, so every saving in the gateway shortens it more than in proportion.
- In a cut on 50 machines at 60,000 a second, without these five changes, the longest wait was 25 s, and the backlog stayed. Credits did not limit it: windows were twice what was used. Four of us-central's ten nodes sent their clients away, two of them with over a core idle.
  On each of the others some 1,100 of 1,750 active sessions were in slow reads and prepares, above all of three starved nodes. The clients' pools were at their limits.
- After a cut heals, a node whose neighbours answer pings but cannot serve yet is not taken for shorthanded.

No test is expected to fail for the requests that time out in their pools again and again, since those pools are the clients'.
[The model's cut](results/2027-01-10-first-speed-work.md#losing-us-east) at `--rate 12000` shows them.

## A node that stopped at an assertion

One of 10,000 seeds (1270557027) met a fault of the early pre-votes. A candidate that had its pre-votes and also held a rival's request for a vote acted on both in the tick after the lapse.
The request raised its term, and its own campaign for that term then failed an assertion. The held request now goes first. The 850 seeds before that change landed had not met it.
