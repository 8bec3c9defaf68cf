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
