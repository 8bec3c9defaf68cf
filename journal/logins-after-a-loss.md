# The order and share of TLS logins after a region's loss

**Status:** nothing here is in use. One variant met the 10 s in its only run, which is too little to show a gain.

**Problem, and how we knew.** With two cores a region, [every loss under TLS](feedback-in-an-overload.md#under-tls-at-full-size-no-gain-shown)
missed the verdict. In another such run of ef833857, on a shared machine, 177,131 requests had to connect. Connecting took
63% of the generator's CPU, and making hellos alone took 13%. `--profile` gave nothing for the nodes, because it asks
them without TLS.

## The options

| Option | Why we expected a gain |
| --- | --- |
| Newest first, once the oldest fresh waiter has waited for 100 ms | In a standing queue the oldest fresh waiter has used 550 ms of its client's second, and then 150 ms more in the second queue. |
| A longer turn: a login counts against its address for 1 s, and not 250 ms | A full node's logins take longer than 250 ms, so it invites hellos that it will never answer. |
| A floor of 25% for the share of logins, and not 4%; or no limit | A pool that has grown stops asking. |
| 24 logins at once for an address, and not 64 | Fewer would compete with commits. |

## On real nodes

One cluster of 25 nodes ran 79899fda with switches, on a quiet machine of 32 cores. It had two cores a region and 60,000 ranges,
and us-east was cut off at 2,500 transfers a second. We used [the private copy of the benchmark](feedback-in-an-overload.md),
which keeps its data on a memory disk and does not check the ledger. The load went on for 14 s after the loss.
**Each row is a single run,** in the order in which they ran. The counts are of the first six seconds, on all survivors.

| Variant | Longest wait, s | Every range written, s | Hellos invited | Key exchanges | Writes answered within 930 ms |
| --- | --- | --- | --- | --- | --- |
| Newest first, longer turn, floor of 25% | 13.5 | never | 19,552 | 14,494 | 15,145 |
| **As it is** | 13.3 | 13.9 | 29,012 | 14,084 | 21,758 |
| Newest first, longer turn, no limit | 16.7 | never | 21,592 | 19,416 | 10,712 |
| Newest first, longer turn | 9.1 | 9.6 | 18,317 | 13,022 | 24,097 |
| Newest first, longer turn, no limit, 24 at once | 20.1 | never | 18,378 | 17,193 | 9,421 |
| Longer turn, no limit | 10.6 | 11.1 | 23,792 | 20,309 | 13,557 |

- As it is, the survivors accepted 40,342 connections in those seconds, and 13,984 logged in. The others were given up before their key exchange.
- Half of the invited hellos get no key exchange. With the first two options together that fell to 29%. It mostly saves the clients' CPU.
- Newest first was measured by itself only with no limit, and there the run with it was the worse one. The longer turn was not measured by itself.

## In the simulator

These are commits a second in the two tests `TestSurvivorsOfALossAtThePeak...`, which need 141. The simulator has no turns for an address.

| Variant | `GoOnCommitting` | `OutlastLoginsThatAreGivenUp` |
| --- | --- | --- |
| **As it is** | 182 | 122 |
| Newest first | 191 | 123 |
| A floor of 12% | 178 | 116 |
| A floor of 25% | 141, and the test fails | 46 |
| No limit | 67 | 44 |

No variant was normal again within 20 s in the second test.

## What failed, and wrong guesses

- **We thought that the small share of logins kept the overload going.** It protects the commits. With more for logins,
  real nodes answered 30 to 57% fewer writes in time, and the simulator agrees.
- **We thought that key exchanges were spent on clients that had gone.** On the quiet machine 99% of them ended in a login.
  We did not count those whose clients left while preparing their statements.
- **Three runs on a shared machine say nothing of the options.** Its load average was 100 or more, and the generator got at most four cores.
  Their longest waits were 69 s as it is, 62 s with newest first and no limit, and 23 s with newest first. None recovered.
  There most key exchanges did not end in a login, although the nodes' queues were mostly short.

## What to do next

- Run the longer turn by itself, and with newest first, in turns with the present build and under the usual benchmark.
- Two connections in three are accepted only to be given up, and neither order nor share made those cheaper.
- Profile the survivors on a quiet machine. The handshake's parts and TLS between nodes were not examined.
