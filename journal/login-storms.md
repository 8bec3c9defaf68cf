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

## What to do next

The nodes use three quarters of their cores over such a run. Find out which commits are slow: we suspect those of the merchant's new leaseholder.
