# The model after the first work on speed

These runs are of 6000843a, with TLS, default settings and an ordinary role. They had a virtual machine of 32 cores (AMD EPYC) to themselves, and every
one passed the ledger's check. "Host wait" is how long that machine's cores waited for its host's. **The host was very busy in the first round,** and quiet in the other two.
No older build ran beside them. The figures of cb830dda are from [earlier runs](2027-01-10-mended-client.md), on other hosts.

    M="regionfast bench ledger --secure --nodes-per-region 3 --cores-per-region 3 --accounts 2000000 --ranges 36000 --memory 3GiB"

## A steady load

`$M --steps FILE --drain 10s` ran 7,500/s until the cluster was five minutes old, which was about 240 s. Then came 60 s at 12,500/s and 60 s at 15,000/s.
The last step began 367 to 377 s after the cluster's start. In cb830dda's runs it began after eight minutes of load, so this cluster is younger.
The host waits were 1,727, 9 and 8 s.

| Transfers/s | p99, ms | Median, ms | CPU, µs | Cores busy, % |
| --- | --- | --- | --- | --- |
| 7,500 | 297; 161; 161 | 105; 82; 82 | 1,276; 1,089; 1,099 | 64; 54; 55 |
| 12,500 | 396; 165; 170 | 141; 88; 88 | 930; 826; 836 | 77; 69; 70 |
| 15,000 | 8,118; 224; 231 | 2,388; 93; 93 | 891; 754; 750 | 83; 75; 75 |

On the busy host, only 14,041 of 15,000 a second were achieved.

## Losing us-east

The model's runs add `--warm-up 10s --duration 45s --drain 10s --lose us-east --lose-how cut --lose-at 10s --settle-for 10s`. The last row is the command for
[25 small nodes](2027-01-10-mended-client.md#the-loss-on-25-small-nodes). No transfer failed. A round's runs share one host wait. There was no time for three runs of the last two tests.

| Test | Host wait, s | Longest wait, s | Waits over 2 s | Every range written, s | Normal after, s | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 12,000/s | 1,577 | 57.7, and 115,125 unfinished | 539,901 of 540,146 | never | never | missed |
| | 2 | 7.0 | 14,658 | 7.4 | 10 | met |
| | 10 | 8.1 | 17,405 | 8.0 | 12 | met |
| 7,500/s, `--no-sweep --fixed-pools --connections 9000` | 1,577 | 15.8 | 94,631 | not tried | never | missed |
| | 10 | 2.9 | 917 | not tried | 3 | met |
| 25 small nodes, 2,500/s | 2 | 6.9 | 4,418 | 7.3 | 8 | met |

In the first run nearly every transfer waited over 2 s, so the cluster was overloaded before the cut.

## Against the targets, on a quiet host

| | cb830dda | Required | 6000843a | |
| --- | --- | --- | --- | --- |
| The highest rate tried that held a p99 of 200 ms | 10,000 | 15,000 | 12,500 | missed |
| CPU at 15,000/s, µs | 866 to 915 | 600 | 750 to 754 | missed |
| The rate at which a cut meets the verdict | 7,500, in one run of three | 12,000 | 12,000 | met in two runs |
| The longest wait in that loss, s | 5.0, at 7,500/s | 6 | 7.0 to 8.1 | missed |
| The same with fixed pools and no sweep, s | 3.7 | 3 | 2.9, at 7,500/s | met in one run, at the lower rate |
| The longest wait on 25 small nodes, s | 11.2 to 12.2 | 10 | 6.9 | met in one run |

The busy host failed every test that ran on it. A starved node during a loss was not measured here.

## The checks of these builds

| Check | Build | Result |
| --- | --- | --- |
| `.ci/run`, going on after a failure, at a load average of about 250 | 31c725ad | **Six tests failed**, all since mended. The race detector's last parts did not run, and passed at 0c6e777d. |
| The same, at a load of about 50, in 34 minutes | 6000843a | **Two tests failed:** a role's allocations one by one, and the node that loses five sixths of its core. Every later stage passed. |
| 10,000 seeds from 1270220000 | 2707766b | Passed |
| 10,000 seeds from 1270330000 | 2cdda48f | Passed |

The test of the starved node passes since f8addacf at its own seed, but still misses its 400 ms at seeds 2 and 4, with 702 and 418 ms.
