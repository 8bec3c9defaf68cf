# The model after the work on witnesses and busy accounts

**Question.** What have [shared far rounds and attestations](../far-attestations.md), and the new rules of overload, changed in the model?

The builds took turns three times on a virtual machine of 32 cores that ran nothing else. 94960018 asks only near witnesses, and the newer builds ask a far one. Every cluster was new, and every run with figures passed the ledger's check.

## 94960018 and 4b0fdaa6

The cores waited for their host's for 16, 249 and 8 s in the runs of 94960018, and for 135, 53 and 14 s in those of 4b0fdaa6. So only the third pair was quiet.

```sh
regionfast bench ledger --secure --memory 3GiB --warm-up 4s --drain 4s --nodes-per-region 3 --cores-per-region 3 --accounts 2000000 --ranges 36000 --rate 5000,15000,18000 --duration 12s
```

| | 94960018 | 4b0fdaa6 | Wanted |
| --- | --- | --- | --- |
| 5,000/s: a local transfer's median, ms | 82; 87; 81 | 113; 112; 113 | 95 |
| 5,000/s: a read's median, ms | 7; 12; 7 | 42; 40; 41 | |
| 5,000/s: CPU, µs | 1,458; 1,544; 1,479 | 1,524; 1,429; 1,477 | |
| 15,000/s: CPU, µs | 817; 797; 780 | 798; 800; 764 | 600 |
| 15,000/s: p99, ms | 1,382; 2,126; 197 | 688; 553; 178 | |
| 18,000/s: CPU, µs | 736; 767; 750 | 741; 725; 705 | |
| 18,000/s: p99, ms | 656; 2,048; 808 | 688; 307; 438 | 200, after six minutes |
| `--schema orm --uniform` at 50/s: median, ms | 355; 354; 352 | 520; 515; 519 | 40 more |

So the far witness no longer costs CPU, where [it had cost a tenth](2027-01-10-safe-defaults.md). The attestations gained nothing in the first 16 s of a load here, though they do [on separate machines](../fifty-machines.md#the-tenth-cluster).
No run lasted six minutes, since neither build held 18,000 while young. The tail around a collection of garbage was not measured.

We spoiled four other ledgers in these runs. `--function` and `--fee` outlasted our time limits, `--schema mixed` had a wrong flag, and `--schema serial` was timed within its cold start, at a p99 of 0.9 to 3.5 s in both builds.

## Other ledgers on five nodes, at 94960018 and 26df13c3

These had TLS, 200,000 accounts and steps of 10 s, and two ran at once on cores of their own. A region had two cores, or one for `mixed`. `serial` was warmed up for 20 s.
The cores waited for their host's for 870, 10 and 5 s in the runs of 94960018, and for 94, 10 and 6 s in the others.

| | p99 of 94960018, ms | Of 26df13c3 | CPU of 94960018, µs | Of 26df13c3 |
| --- | --- | --- | --- | --- |
| `--schema serial` at 4,000/s, where 165 ms is wanted | 210; 179; 176 | 185; 179; 186 | 1,498; 1,248; 1,272 | 1,330; 1,271; 1,324 |
| `--function` at 1,500/s | 423; 395; 394 | 395; 393; 394 | 2,070; 1,814; 1,848 | 1,848; 1,890; 1,961 |
| `--function` at 2,000/s | 709; 399; 398 | 407; 445; 474 | 1,802; 1,478; 1,516 | 1,614; 1,539; 1,694 |
| `--schema mixed` at 1,000/s | 225; 162; 164 | 164; 162; 163 | 2,317; 1,784; 1,954 | 1,879; 1,827; 1,850 |

In the two quiet pairs, `--function` at 2,000/s takes 4 and 12% more CPU. No peak was searched for. `--fee`, and the model with a longer warm-up, again outlasted our time limits, and have no figures.

## What stands in the way

- **CPU.** A transfer costs what it did, about 790 µs. The profile of 50 nodes is flat: see [the connections](../gateway-third-look.md) and [the shards](../upkeep-by-degrees.md#where-the-shards-time-goes). The cuts that we found there come to about 2%.
- **An ORM's transfer** makes a far trip for each statement that shows an ordinary role rows. [Nothing less](../far-attestations.md#an-open-transaction) keeps the promise about `REVOKE`.
- **50 machines.** The tail belongs to the few servers whose hosts take a core or two, and which keep their leases and clients.
