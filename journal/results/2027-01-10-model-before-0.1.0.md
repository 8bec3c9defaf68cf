# The model just before 0.1.0

fd111f1a, which is within a few commits of 0.1.0, ran in turns with b611df48 on a quiet machine of 32 cores. Each build had its own client, and every run passed the ledger's check.

    regionfast bench ledger --secure --nodes-per-region 3 --cores-per-region 3 --accounts 2000000 --ranges 36000 --memory 3GiB

## 15,000 transfers a second, for 60 s after 330 s

Only fd111f1a ran this. **No run held a p99 of 200 ms.** The last column includes the cut that followed.

| Run | Achieved | Median, ms | p99, ms | p99.9, ms | p99 of the first 330 s, ms | CPU, µs | Cores busy, % | Wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 14,989 | 95 | 265 | 474 | 236 | 764 | 76 | 10 |
| 2 | 14,992 | 96 | 227 | 395 | 302 | 779 | 78 | 193 |
| 3 | 14,991 | 91 | 215 | 450 | 259 | 723 | 72 | 86 |

The nodes collected garbage for 10, 10 and 6 s in all, and had long queues in 6.5, 6.0 and 2.9 s of those. They had long queues for only 9.5, 7.3 and 5.6 s altogether. No node used over 1,931 MiB.
The earlier p99s of 224 and 231 ms were on another host, and after ageing mostly at 7,500/s. So these runs show neither a gain nor a loss against them.

## us-east is cut off at 12,000 transfers a second

Each cut had a fresh cluster, and added `--rate 12000 --warm-up 10s --duration 45s --drain 10s --lose us-east --lose-how cut --lose-at 10s --settle-for 10s`. No transfer failed or was left unanswered.

| Build | Verdict | Longest wait, s | Waits over 2 s | Every range written, s | Normal after, s | CPU, µs | Wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fd111f1a | missed | 6.1 | 6,467 | 5.4 | **22** | 789 | as in run 1 |
| b611df48 | missed | **10.5** | 28,636 | **11.2** | 15 | 867 | 19 |
| fd111f1a | missed | 5.6 | 7,041 | 5.6 | **27** | 790 | as in run 2 |
| b611df48 | met | 7.9 | 17,759 | 8.3 | 11 | 841 | 1 |
| fd111f1a | missed | 5.2 | 6,216 | 4.5 | **24** | 804 | as in run 3 |

The longest wait fell, and the time until waits stay normal rose. [Collections of garbage are the cause](../collections-after-a-loss.md).
