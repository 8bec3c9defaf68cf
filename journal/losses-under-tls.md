# A region's loss under TLS, seen from the clients' pools

**Status:** three changes are in use. With the first two, the model held a cut at 10,000 transfers a second. **At 12,000 its longest wait was still 10 s, where 6 s are wanted.**

**Problem, and how we knew.** [The model's cut at 7,500 a second](results/2027-01-10-mended-client.md) waited 5 s on a quiet host, and 21 to 33 s on a busy one.
On 50 machines, growing pools collapsed with no fault at all, while servers had idle cores. So we counted, for each region and second, what its pools did:
answers, dials, logins, timeouts in the line for a connection, timeouts on a connection, and refusals. [A patch](results/loss-counters.patch) for 6f4bb8a6 has those counters, and the trials below.

## The clients' CPU

A handshake costs the client as much as the node: 1.2 ms each on busy cores here. Three quarters of a node's login is inside Go's TLS, and that profile is flat.
The largest parts are X25519 and the two checks of signatures, with 13% of the login each, and ML-KEM with 8%.

Each node let an address have 64 logins under way, and another whenever one took 250 ms. So a client's machine that dialled twelve nodes was invited to at least 3,000 handshakes a second,
however slow it was. With one core for the generator, five nodes stood two thirds idle while waits reached 60 s.

**The choice** (`sql/pgwire/pacing.go`). A node times each login from its invitation to its key exchange. That covers the client's queue and the node's own.
If it is over 40 ms longer than the address's quickest, the address's limit falls in proportion, down to four. Each prompt login adds one. Only logins that succeed count,
so a stranger cannot slow the others behind a proxy.

## The node that is cut off

We followed the slowest transfers of a simulated cut, try by try. Nearly all were us-east's own clients. They timed out at two of its nodes in turn, or were told `53000` for want of credits, and so came back.

**The choice** (`kv/route/cutoff.go`). A node that has seemed cut off for 100 ms, with 32 or more transactions under way, answers `57P03` at once. A keyed commit that is 0.7 s old gets `40003`.
The simulator's longest wait without a sweep fell from 3.2 to 2.6 s, and 4 connections to us-east were lost where 276 had been. The clients now reach us-central before the elections end, and wait there.
So twice as many transfers took over 1.5 s at a light load, and fewer took over 2.6 s.

## On real nodes

These ran on a quiet machine of 32 cores, whose host took under 30 s from any run. **Each row is a single run.** They had 500,000 accounts (300,000 on small nodes), a cut after 2 s, and 17 s more of load.
All have the change for the node that is cut off, and [the earlier two](room-in-a-loss.md). They lack that day's savings of CPU. Every ledger passed its check.

| Cluster, rate | Invitations | Longest wait, s | Over 2 s | Normal after, s | Connections opened | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| The model, 12,000/s | 64 at once | 22.2 | 161,737 | never | 103,238 | missed |
| | **by the client's speed** | 10.0 | 20,849 | 14 | 36,424 | missed |
| The model, 10,000/s | by the client's speed | 5.8 | 9,881 | 9 | 31,705 | met |
| 25 small nodes, 2,500/s | 64 at once | 10.0 | 9,313 | 10 | 66,826 | missed |
| | by the client's speed | 9.8 | 7,598 | 10 | 59,106 | met |
| The model, 7,500/s, fixed pools, no sweep | by the client's speed | 3.7 | 1,600 | 5 | 2,436 | met |

The first run was already late before its cut, at its first rate of 12,000 on cold pools. So that pair shows a collapse that did not end beside one that did not begin, and overstates the gain in a loss.

## Where the time goes at 12,000 a second

The demand is 24,000 requests a second, half of them reads. The sweep adds 13,500 transfers in the first two seconds.

| Second after the cut | 0 | 1 | 2 | 3 | 4 | 5 | 7 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Answers in us-central, of 9,600 due | 600 | 2,200 | 5,300 | 6,000 | 6,600 | 7,900 | 9,400 | 13,400 |
| Answers in the other three, of 14,400 due | 8,200 | 9,400 | 15,100 | 23,500 | 18,800 | 19,800 | 17,100 | 15,900 |
| Logins, in all four | 2,500 | 2,900 | 2,000 | 1,900 | 1,300 | 400 | 400 | 0 |
| Requests in line for us-central | 7,900 | 19,800 | 19,200 | 18,000 | 19,600 | 16,600 | 12,100 | 4,400 |
| Of those, timed out | 0 | 3,100 | 13,800 | 14,800 | 8,400 | 11,500 | 4,800 | 0 |

- **The survivors' cores were 80 to 100% busy throughout.** They answer at most 29,500 a second, so the spare capacity is a fifth, and logins take half of that until the fifth second.
- **The longest wait is a lottery.** In order of arrival the backlog would keep nobody for over about 3 s. But us-central's line is longer than a second, so over half of its requests time out and queue again at the back.
  The node cannot order what it has not seen. After two failures a client goes on to us-west, but never to Europe.
- So the wait falls with every saving of CPU, and steeply once us-central's line is under a second.

## Fewer logins on full cores

That table shows queues of only 6 to 26 ms, and windows larger than the pools. So no rule held logins back, although the cores were full and a new connection could only lengthen the others' waits.

**The choice** (`base/priority/scheduler.go`). While a node uses over 85% of the CPU that it can get, and work waits 5 ms for a core, logins get 12%.
The wait alone would not do, since idle machines on busy hosts have it too.

| Share on full cores | 15 nodes with the mended pools: longest wait, s | Waits over 2 s | Five nodes with the old pools: last range written, s |
| --- | --- | --- | --- |
| As it was | 5.4; 6.5; 6.4; 6.0 | 535 to 737 | 5.6 to 7.5 |
| 4% | 4.6; 3.8; 4.8; 4.0 | 246 to 394 | 5.8 to 9.6, and one loss at the peak in eight never became normal |
| **12%** | 4.7; 4.2; 4.5; 4.3 | 272 to 421 | 5.4 to 6.6 |
| 18% | 4.2; 5.4; 6.0; 4.8 | 297 to 511 | 5.3 to 7.5 |

These are the simulator's, with four seeds on the left and eight to ten on the right. In the old pools a request waits for the connection that is opened for it, so slow logins hurt it directly.

## What failed, and wrong guesses

These ran in the simulator, on 15 nodes with a copy of the benchmark's mended pools. Each cell has the longest waits of two seeds, in seconds. A change reshuffles a run by about half a second.

| Option | With a sweep and growing pools | Fixed pools, no sweep |
| --- | --- | --- |
| **As it is** | 4.9; 3.8 | 3.0; 2.7 |
| The lost leases also spare the second nearest region | 4.6; 4.5 | 2.4; 2.6 |
| Refusals are not held back | 4.7; 4.1 | |
| A call without a leaseholder is refused at once, or after 100 ms | 5.2; 4.6 | 3.1; 2.4, or 3.0; 2.5 |
| Survivors answer `40003` for commits that wait for the lost region | | 3.0; 2.6 |
| No look-up of keys | 4.9; 3.8 | |

- **A listener's backlog of what the node can log in within 0.4 s,** in place of four. After a stall of 5 s it raised the answers by 3%, in six seeds, and changed nothing in a loss. It was not run on real nodes, and is not in use.
- **Resuming TLS sessions** was not built. It needs a client that keeps tickets, and pgx does not unless the application gives it a cache.
- **Remembering a client's verified chain** would save 9% of a login. That did not seem worth a second way to trust a certificate.
- **We expected elections to matter.** Those for wanted ranges already go first, and in the simulator new leaseholders answer from about 1.5 s. The waits that remain at a light load are those of
  transfers that were in doubt. Their retries end at 2.3 to 2.6 s, which fits a recovery of three rounds in a row.

## What stands in the way

- us-central has twice the clients, and its own leases. In the simulator we had it hand all of those away during the loss. Its backlog then ended within 13 s, where it had outlasted 18,
  in two runs of four. But the longest wait rose from 6.2 or 6.4 s to between 7.3 and 8.4, since the transfers came on top of the elections. Moving only the busiest leases, and later, was not tried.
- Having the other regions keep their queues three times shorter, for us-central's sake, gained nothing there: 6.3 and 7.3 s.
- **A refused transaction keeps its age only at the node that refused it.** In a cut on 50 machines at 50,000 a second, one of the merchant's transfers waited 26.6 s, and no other transfer over 11.3 s.
  The merchant's leaseholder had a backlog for most of that time. A client that times out changes nodes, and there it is the youngest, behind all that the node remembers. That is our reading of the code, and was not reproduced.
  Gateways [now tell each other](strays.md) of such transactions.
- A returning region's first node gets all of that region's clients until its neighbours are ready. That was found by reading, and [is partly mended](seconds-of-a-loss.md#a-regions-first-node).
- The simulator's own clients still have the old pools, and no CPU. So no simulated test can show the first change.
