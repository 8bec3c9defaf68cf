# What made an overload feed itself after a region's loss

**Status:** in use since ba0377a2 and d4816a5f. With two cores a region and a calm host, the longest wait was 6.4 s, and 5 to 8 s in close variants. **When the
host takes much of the CPU, the verdict is still missed,** by this build as by the one before.
Under TLS it is [missed with a calm host too](#under-tls-at-full-size-no-gain-shown).

**Problem, and how we knew.** [That setting](loss-at-full-size.md) had waits of 8 to 45 s, and the worst run made five times
the connections. On 25 machines at 36,000/s, refusals rose to 85,000 a second after a loss, and commits fell to a third for good.

**How we measured.** A private copy of the benchmark repeated the loss on one cluster, restarted it with each build, kept its data
on a memory disk, and counted why each transaction was late or refused. Its clients, sweep and verdict were the usual ones.
It watched for only 11 to 15 s after the loss, and did not check the ledger. "Half size" is as in [the last entry](loss-under-load.md).

**The floor.** The survivors commit about 7,500 a second at best. The sweep is 15,000 transfers, and the elections and
logins cost as much as 7,000 more. So the backlog cannot end before 22,000 / (7,500 - 2,500) = 4.4 s.

## The loops

| What fed itself | Evidence | Change |
| --- | --- | --- |
| A slow commit gave its credits back after 500 ms. A gateway then sent two windows a second, whatever ended. | With 45 credits in use a node, commits took 1.6 s. Over 7,000 outlasted their clients in three seconds. | It keeps them while its leaseholders answer, for up to 2 s. |
| The look-up of a key gave the prepares' credits back, so one free credit let every waiter through. That began just when repeats became common. | Found by reading. | The look-up borrows them. |
| Each retry ran its SQL, and was then refused for the same leaseholder. | Most of 85,000 refusals a second, on 25 machines. | The gateway remembers its ranges, and it waits for those first. |
| Windows began at 256, and grew while their calls went to the lost region. | 583 in us-central after one second. | They begin at 64 a core, from 128 to 256, and grow only as calls end. |
| Refusals and late reads came after the client's second. | Up to 1,000 a second. | Both allow for the node's queues. |
| Plain logins were held to a share, timed out, and came again. Those that were pushed out made the pool drop all its connections. | A login that is given up costs about 70% of a whole one. On 25 machines, 10.7 million ended in EOF. | No share for them, room for 8,192 to wait, and `53300` for one that is pushed out. |
| Key exchanges got a quarter of the node's cores, even if it had a fifth of them. | By reading. The simulator had scaled that by itself. | A share of what the node obtains, which falls to 4% while queues are long. |
| Congested polls made a node give up its time, and its leases. | [29 times in one run](stopped-clocks-by-margins.md#witnesses-that-vouch). | It keeps its time. |

## Each by itself

Real runs differ too much to show one change. These are from the simulator's flood, `TestAFloodIsAnsweredAtThePeakAndReported`,
with seeds 1 to 3, partway through the work. Its peak is 416 a second.

| | Answered a second | Timeouts a second |
| --- | --- | --- |
| The first three changes, windows that grow as calls end, and no share for plain logins | 360; 448; 428 | 275; 125; 112 |
| Without slow commits keeping their credits | 354; 135; 243 | 295; 772; 541 |
| Without retries waiting first (here the gateway's own window refuses them) | 359; 442; 428 | 277; 126; 112 |
| **With a first window of 128** | 501; 504; 497 | 0; 0; 0 |

The build before had 480 and 105 with seed 1. The simulator's logins cost five times as much as one that is given up, so their share helped there.

## All together

These took turns on a machine of 32 cores, with three clusters at once. Its host took 7.6% of the whole time. The early runs of all
three clusters were slow together, so we think that it took most then. Figures are the longest waits in seconds, with each run's number.

| Build | 25 nodes, two cores a region, 2,500/s | Half size, 1,700/s | Half size, 3,000/s |
| --- | --- | --- | --- |
| Before | 17.7 (2); 21.4 (7); 7.2 (11) | 17.2 (2); 22.1 (7) | 8.9 (12) |
| **As it is now** | 19.7 (4); 6.4 (9) | 17.9 (4); 5.3 (9) | |
| With waits for a core counted half | 20.7 (1); 21.5 (6); 4.9 (10) | 20.4 (1); 8.7 (6) | 12.9 (11) |
| With a first window of 256 | 8.1 (5) | 21.7 (5); 7.7 (10) | |
| With both | 6.6 (3); 6.2 (8) | 20.2 (3); 16.0 (8) | |

In the calm runs at full size, timeouts fell from 11,400 to between 3,800 and 8,300. The variants cannot be told apart, so we kept the
one that is simplest and passes the flood. The one pair at 3,000/s favours the old build.

On 25 machines, at 50,000/s and with d4816a5f and cheaper reads of hot rows, a loss no longer caused a collapse. Commits stayed at 36,000 to 47,000 a second, which two or three full nodes limited.

**Under TLS nothing was shown.** All ten runs at half size missed the verdict: 25.1 and 10.5 s before, and 14.7 to 56 s after.
The generator had two cores, and its handshakes timed out while the nodes' queues were under 10 ms.

Three single runs used the last build and the usual benchmark, on a shared machine, with five nodes.

| Run | Result |
| --- | --- |
| A second region is cut off while one catches up: one quiet core a region, 30,000 ranges, 1,000/s | Met: every range written in 8.8 s. The ledger passed its check. |
| A cut under TLS: one core a region, of which other programs took 60%, 2,000 ranges, 2,000/s | Missed: the longest wait was 11.9 s. The ledger passed its check. |
| `bench failover` with 60,000 ranges, on those crowded cores | It had not recovered 20 s later, and was stopped. |

On the crowded cores, three runs of the second loss at full size did not recover either: two of a variant in their first loss, and one of the build before in its second.

## Under TLS at full size: no gain shown

4d8c395d, which lacks these changes, and 6634b882 took turns on a machine of 32 cores that ran nothing else. They are 198
commits apart, and the newer client drove both. **No run met the verdict, even with a calm host.**

```sh
regionfast bench ledger --bin BUILD --secure --cores-per-region 2 --rate 2500 --nodes-per-region 5 --memory 1GiB \
  --accounts 1000000 --ranges 60000 --duration 35s --drain 10s --lose us-east --lose-how cut --lose-at 5s
```

| Run | Build | Cores waited for the host, s | Longest wait, s | Every range written, s | Normal, s | Unfinished | Achieved | CPU, µs | p50; p99, ms | Had to connect | Generator: cores; p99 late, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 1,041 | no result | | | | | | | | |
| 2 | new | 211 | 44.7 | never | never | 3,453 | 1,978 | 4,028 | 3,711; 35,914 | 203,875 | 5.06; 59 |
| 3 | old | 94 | 45.7 | never | never | 23,931 | 1,013 | 8,336 | 16,204; 43,909 | 222,938 | 6.94; 8,585 |
| 4 | new | 6.9 | 31.4 | never | never | 0 | 2,433 | 3,261 | 1,862; 17,105 | 115,899 | 4.59; 35 |
| 5 | old | 1.6 | 20.1 | 20.8 | 20.0 | 0 | 2,500 | 3,127 | 486; 15,286 | 81,054 | 3.94; 36 |
| 6 | new | 2.5 | 25.9 | 26.3 | 27.0 | 0 | 2,495 | 3,142 | 1,405; 16,319 | 113,440 | 4.32; 48 |

We stopped run 1 at its limit of 205 s, so it has no check of the ledger. The other five passed the check, and none of
their transfers failed. The host disturbed the first three runs. Of the calm ones, the old build's was better than both of the
new build's. One run cannot prove that the new build is worse, but it may be.

## What failed, and wrong guesses

- **Shorter queues.** With a target of 10 ms and windows from 24, timeouts fell by four fifths. But 15,000 refusals a second took the
  place of commits, and the longest wait was 21 s, against 10. A longer target, of 40 ms, failed the flood.
- **The first version was worse on calm cores:** 11.8, 8.0 and 8.4 s at half size, against 5.1, 6.9 and 5.2. Mending the look-up had made
  grants count, and their floor was an even share of 192, although three gateways send most of a node's calls. A grant now does not
  shrink while fewer than 576 calls are under way. A cap on windows by Little's law now applies only during elections.
- **Fewer logins.** With a tenth of the CPU for plain logins, one region failed 1,300 of them a second for three seconds.
- **Refusing sooner,** by three times the queues' delay, cost the flood a sixth of its commits. Only what exceeds 200 ms counts now.
- **We took some collapses for the nodes'.** The generator's threads had waited for cores four times as long as they had run.

## What to do next

- Half of a small node's CPU goes to frames, syncs and wake-ups, whatever it commits. That is why a host that takes a little leaves it nothing.
- A full node still spends much on refusing its own clients, and a hot row's lease can land on it.
- Measure TLS, kills and four cores a region, with a generator that has cores to spare.
