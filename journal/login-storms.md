# Keeping a storm of logins in the kernel

**Status:** in use. It ends the simulator's collapse. **On 25 small nodes under TLS a loss still takes over 10 s.**

**Problem, and how we knew.** [Two connections in three were accepted only to be given up](logins-after-a-loss.md), and each costs over
half of a plain login. With that cost, the simulated survivors of a loss at the peak committed 122 transfers a second, of the 141 that
they need, and stayed overloaded when the load had fallen to a quarter.

**The choice.** Once 16 key exchanges have been late within a second, a node that rations logins accepts connections only at that rate.
It also cuts its listener's backlog to 4, so that the kernel ignores the other SYNs (`base/priority/storm.go`, `sql/pgwire/door.go`).
The simulator runs the same scheduler, with a model of that backlog. Its survivors now commit 193 a second, and are normal after 13 s.

**On real nodes.** These ran on a quiet machine of 32 cores, with counters compiled in. Every ledger passed its check.

```sh
regionfast bench ledger --cores-per-region 2 --accounts 1000000 --lose us-east --lose-how cut --settle-for 20s --secure \
  --rate 2500 --nodes-per-region 5 --memory 1GiB --ranges 60000 --duration 35s --drain 10s --lose-at 5s
```

| Build | Longest wait, s | Every range written after, s |
| --- | --- | --- |
| 5e2a1ea6, as its review measured it | 12.4; 23.7; 10.2 | |
| Without the change | 26.3; 41.5; 13.5 | 28.4; never; 13.9 |
| **With it,** and with no long waits for credits after a crowd | 18.9; 16.5; 16.6 | 19.6; 17.1; 17.4 |
| With it, a share of 4% in a storm, and witnesses | 16.7; 9.7; 12.9 | 17.6; 10.0; 13.5 |

The runs differ too much to prove a gain.

## What failed, and wrong guesses

- **The share of 4%** looked best on real nodes. But the simulated survivors then needed over 20 s, which fails their test. It was taken out again.
- **We blamed the slow answers on the last 32 waiters for credits,** who may wait for 5 s. Without that exception there were as many. They are
  commits of over 600 ms, up to 700 a second, and each costs a login and a repeat. That change was not kept.

## A second attempt

**None of this is in use,** since no variant came near 10 s. Its code is in [a patch](results/storm-refusals.patch). It has three parts.

- **Share:** the share of logins falls to 4% while transactions are refused, as the pools are then large enough.
- **Refusals:** in a storm, a call that waits for an election, or a late read, is refused before its client hangs up.
- **Window:** in a storm, a gateway's window does not grow beyond what ends in 300 ms.

Each row is one run of the command above with counters, some with 24 or 28 s of load. Every run that ended passed its check.

| Build | Cores waited for the host, s | Longest wait, s | Every range written, s |
| --- | --- | --- | --- |
| Before | 348 | 20.1 | 21.6 |
| Before, with a profile | 338 | 31.6 | never |
| All three | 620 | 36.9 | never |
| All three | 10 | 16.0 | 16.7 |
| Refusals and window | 2 | 13.9 | 14.3 |
| Those, a share of 12%, and at most 100 ms for credits | 9 | 15.8 | 16.3 |
| None of them | 1,751 | stopped after 300 s | |

So there is no calm run without them to compare with. A smaller cluster on a crowded machine waited 62.8 s before, where its generator
lacked cores, and 23.5 s with all three and imitated key exchanges. The simulator's longest waits, over three seeds of a loss at 85% of
its peak, were 11.1 to 11.4 s before and 10.0 to 11.3 s with all three. At 55% they were 5.3 to 5.4 s and 4.5 to 5.3 s.
Refusals alone saved 11 to 17% of the timeouts at 85%. The window alone, which ran only at 55%, changed nothing.

**We thought that logins kept the stall going.** They took about a quarter of the survivors' CPU in the profile, which had 7.3 of 8 cores busy.
But with the smaller share, the pools grew too slowly at first. And once key exchanges had fallen to 300 a second, the survivors still
committed only 6,100 a second, beside 4,700 reads. The sweep and ten seconds of load are 40,000 transfers. At that rate they take 6.5 s,
and the first four seconds, with the elections and the pools' growth, committed at most 10,000. So this load leaves about a second to spare,
even if nothing feeds itself.

## A third attempt

**One part is in use:** the share of logins falls to 4% while over 32 transactions wait for credits. That comes sooner than a refusal, by which the second attempt went.

**What fed itself,** as we read the counters. The share fell only while waits for a core were over 25 ms, and admission steers those waits to just that. So the survivors took 1,300 to 2,000
logins a second all through the backlog. They already had more connections than credits, so a new one could only be refused, again and again. Both the logins
and the refusals took CPU from commits. Some commits then outlasted their clients, who logged in again and repeated them.

First, each of these had one run, on a quiet machine of 32 cores. They had 23 s of load, a cut at 3 s, and no return.
[A patch](results/storm-switches.patch) has their switches and counters. The last three columns are of all survivors, in the sixth second after they noticed the loss.

| Variant, in the order of the runs | Cores waited for the host, s | Longest wait, s | Logins | Refusals | Commits |
| --- | --- | --- | --- | --- | --- |
| As it was | 37 | 28.0 | 1,696 | 1,486 | 4,422 |
| A beat is overdue after 200 ms, and not 20 | 4 | 16.5 | 1,955 | 4,839 | 4,153 |
| That, and a period of 24 ms on full cores | 3 | 14.7 | 2,063 | 4,787 | 4,094 |
| Those, and messages within a region wait for the beat too | 10 | 19.8 | 2,131 | 6,656 | 3,416 |
| `GOMAXPROCS=1` | 9 | 14.6 | 1,744 | 2,423 | 2,863 |
| No look-up of keys, and windows held to what ends in 300 ms | 4 | 22.9 | 1,393 | 5,099 | 2,790 |
| **The smaller share** | 1 | 9.1 | 635 | 1,164 | 7,009 |
| As it was, without TLS | 2 | 8.1 | 556 | 6,348 | 6,753 |

The last two runs also built their tables a tenth faster than the others, so the host flattered them. The whole command then ran in turns, without counters.
The fourth pair ran on another machine of the same kind. Every ledger here passed its check.

| | Before (7500bf99) | With the smaller share |
| --- | --- | --- |
| Longest wait, s | 19.2; 16.6; 14.4; 12.3 | 19.0; 10.5; 10.6; 10.2 |
| Every range written, s | 20.1; 17.6; 15.5; 13.2 | 19.5; 11.5; 11.2; 10.8 |
| Normal after, s | 20; 19; 15; 12 | never; 11; 10; 18 |
| Transfers over 2 s | 20,441; 19,652; 15,774; 13,438 | 23,669; 10,060; 8,715; 8,638 |
| Refusals | 21,446; 41,630; 40,170; 12,224 | 18,333; 12,577; 10,287; 9,749 |
| Cores waited for the host, s | 2; 99; 29; 3 | 199; 4; 61; 2 |
| With serial ids and no TLS: longest wait, s | 4.5; 4.0; 3.5 | 4.1; 4.0; 4.9 |
| With those: normal after, s | 26; 5; 16 | 5; 4; 5 |

**None of the eight runs under TLS met the verdict.** The change does nothing without TLS, so the last two rows show only how runs differ.
They are of [the serial command](cold-starts-of-serial-ids.md), and two of the older build's runs missed its target for normal waits. We do not know why.

**What takes the 8 s without TLS.** The survivors' cores were full from the second second to the sixth, and commits were fewest in the third and fourth, at 2,600 and 4,100.
In each of those two, over 2,000 writes took more than 900 ms, beside over 3,000 logins, 10,000 refusals and Go's collector. We did not time the elections apart.

**Not tried.**

- A late commit costs its connection because its outcome is not known yet, so the only answer that keeps the session is `40003`. A patient client would get that
  in place of a commit, and giving up a commit costs a query to each of its ranges.
- The benchmark logs in by certificate, so SCRAM plays no part. Tickets for resuming TLS are off, since one would outlive a change of authority.
- In an overload a node kept only some 20 to 70 beats a second, so its beat was often overdue, and it then takes each step at once. That may feed itself too. One run cannot show it.
