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

## What stands in the way

- **CPU.** A transfer costs what it did, about 790 µs. The profile of 50 nodes is flat: see [the connections](../gateway-third-look.md) and [the shards](../upkeep-by-degrees.md#where-the-shards-time-goes). The cuts that we found there come to about 2%.
- **An ORM's transfer** makes a far trip for each statement that shows an ordinary role rows. [Nothing less](../far-attestations.md#an-open-transaction) keeps the promise about `REVOKE`.
- **50 machines.** The tail belongs to the few servers whose hosts take a core or two, and which keep their leases and clients.
