# The model after 0.1.0

These runs are of 71bf4678 and the later e239c5e6, which are release 0.1.0 with its first fixes. They had TLS, default settings and an ordinary role, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else.
Every run passed the ledger's check, and no transfer failed or was left unanswered. A cell has the runs in their order. "Host wait" is how long that machine's cores waited for its host's, in seconds, summed over the cores.

    M="regionfast bench ledger --secure --nodes-per-region 3 --cores-per-region 3 --accounts 2000000 --ranges 36000 --memory 3GiB"

## A steady load

`$M --steps FILE --drain 10s` ran e239c5e6. The host waits were 18, 12 and 66 s, in runs of about 517 s. Every step achieved what was offered, and held a p99 of 200 ms. No node used over 1,920 MiB.

| Step | Cluster's age at its start, s | Median, ms | p99, ms | p99.9, ms | Longest, ms | CPU, µs | Cores busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12,500/s for 310 s | 61; 60; 56 | 92; 88; 91 | 177; 169; 171 | 340; 230; 242 | 616; 523; 510 | 836; 801; 837 | 70; 67; 70 |
| 12,500/s for 60 s | 376; 374; 370 | 87; 89; 89 | 168; 169; 169 | 200; 215; 205 | 388; 347; 365 | 775; 802; 810 | 65; 67; 67 |
| 15,000/s for 60 s | 440; 438; 434 | 92; 92; 92 | 175; 173; 173 | 342; 268; 266 | 543; 488; 565 | 728; 750; 737 | 73; 75; 74 |

At 15,000 a second, five, four and six of the 60 seconds had a p99 over 200 ms, and the worst had 434. We tried no higher rate.

**We do not claim a gain over [fd111f1a](2027-01-10-model-before-0.1.0.md),** whose p99 at that rate was 215 to 265 ms. It ran on another host, and had been aged at 15,000 a second. The two builds were not run in turns.

## us-east is cut off

Each run of 71bf4678 had a fresh cluster, and took about 130 s.

    $M --rate R --warm-up 10s --duration 45s --drain 10s --lose us-east --lose-how cut --lose-at 10s --settle-for 10s

| Transfers/s | Host wait, s | Verdict | Longest wait, s | Waits over 2 s | Every range written, s | Normal after, s | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12,000 | 74 | missed | **32.6** | 224,382 of 540,017 | **30.8** | **never** | 899 |
| | 4 | missed | 5.7 | 7,907 | 5.0 | **25** | 816 |
| | 5 | missed | 6.1 | 9,894 | 6.2 | **26** | 817 |
| 9,000 | 2 | met | 4.4 | 3,056 of 404,761 | 4.0 | 6 | 953 |
| | 4 | missed | 4.4 | 3,403 | 4.0 | **30** | 940 |
| | 1 | met | 4.8 | 4,214 | 4.7 | 6 | 927 |

**The first run was healthy until the cut,** with a p99 of 168 to 180 ms. The host took only 0.6 of a core on average, though we do not know when or from which cores. Waits then fell slowly, and p99 was still over a second when the run ended.

The other three misses come from single late seconds. [Go's collections](../collections-after-a-loss.md) caused those of earlier runs, and we did not read the nodes' metrics in these.
Each line has the p99 of the transfers that were due in each second, in ms, from the second before the cut.

```
12,000/s
6423 22544 18874 14418 13631 13894 13894 14942 14418 12321 11534 12321 9961 11010 11272 12583 11534 12059 11272 10486 9699 9437 9961 8913 8651 8258 7471 7078 5898 5243 3473 3146 2490 2163 1311 1212
3080 3342 3015 2556 2228 1376 1180 983 786 401 209 213 377 467 238 258 205 295 229 213 336 262 221 205 590 410 205 201 205 254 213 205 213 213 209 213
4194 5243 4325 3277 2884 2359 2032 1278 1032 934 606 233 467 287 213 205 221 221 229 225 209 238 328 205 209 217 573 336 217 217 209 205 221 209 209 209
9,000/s
3146 3539 2621 2064 1147 885 524 205 201 201 205 197 201 201 201 205 209 205 217 254 205 205 205 209 201 201 201 201 201 201 201 201 201 209 201 311
3146 3408 2556 2163 1180 901 475 201 201 201 205 205 205 201 205 213 201 201 201 205 205 287 270 201 213 201 205 201 201 197 393 344 205 209 205 201
2884 3867 2949 2228 1311 1081 639 201 197 197 197 201 201 201 197 201 201 205 201 201 197 201 295 201 197 197 197 238 209 287 201 197 201 254 201 197
```

## Five nodes, in turns with cb830dda

The newer build's client drove both builds. Two ledgers ran at once, each on its own 16 cores. The clusters were young, and a step lasted 10 s.

    regionfast bench ledger --bin BUILD --secure --cores-per-region 2 --memory 3GiB --accounts 200000 --ranges 2000 --duration 10s --drain 3s --rate R1,R2,R3

The host waits were 11, 4 and 2 s for cb830dda, and 11, 1 and 4 s for 71bf4678.

| Ledger | Offered | CPU of cb830dda, µs | Of 71bf4678 | p99 of cb830dda, ms | Of 71bf4678 |
| --- | --- | --- | --- | --- | --- |
| Standard | 6,000 | 865; 839; 838 | 826; 812; 828 | 213; 162; 162 | 165; 205; 166 |
| | 9,000 | 706; 664; 649 | 667; 639; 660 | 726; 212; 208 | 205; 205; 205 |
| | 12,000 | 656; 602; 600 | 698; 588; 620 | 418; 261; 385 | 1,013; 313; 280 |
| `--function` | 700 | 2,970; 2,862; 2,805 | 2,919; 2,834; 2,967 | 388; 380; 382 | 382; 382; 381 |
| | 1,500 | 1,979; 1,838; 1,757 | 1,917; 1,835; 1,930 | 422; 396; 397 | 397; 396; 407 |
| | 2,500 | 2,041; 1,538; 1,482 | 1,740; 1,440; 1,661 | 5,423; 1,507; 595 | 2,183; 497; 3,232 |

At 2,500 calls a second, cb830dda achieved 2,125, 2,449 and 2,434, and 71bf4678 achieved 2,385, 2,507 and 2,445. So that rate is at the limit of both. Every other step achieved what was offered.

We had [suspected `--function`](../cold-gateway.md#five-nodes-beside-cb830dda) of taking up to 21% more CPU. Its medians are 2, 4 and 8% higher, and each lies within the older build's range.
So three runs show no difference, and do not rule out one of a few percent.

**With one node in a region, the standard transfer's median rises from about 105 ms at 6,000 a second to about 148 ms at 9,000,** in both builds, with the cores only 60% busy. We did not look for the cause.

## Other losses

These runs are of 97ea92f8, whose program is that of e239c5e6. The first test adds `--no-sweep --fixed-pools` to the cut at 12,000/s, with the default of 17,500 connections.
The second is [the loss on 25 small nodes](2027-01-10-mended-client.md#the-loss-on-25-small-nodes).

| Test | Host wait, s | Verdict | Longest wait, s | Waits over 2 s | Every range written, s | Normal after, s |
| --- | --- | --- | --- | --- | --- | --- |
| Fixed pools; the target is 3 s | 2 | missed | **6.1** | 6,626 | not tried | **32** |
| | 6 | missed | **4.9** | 1,786 | not tried | **16** |
| | 3 | missed | **3.6** | 1,904 | not tried | **27** |
| 25 small nodes; the target is 10 s | 1 | met | 6.2 | 3,012 | 7.1 | 7 |
| | 1 | met | 5.1 | 1,916 | 5.2 | 5 |
| | 2 | missed | **10.7** | 5,940 | **11.0** | **22** |

## A starved node

There was time for only one run of 97ea92f8, whose host wait was 2 s. The target is a p99 of 400 ms from the fourth second on. The verdict on the loss of eu-central, which covers all three phases, was missed.

    tools/slow_node.py --loops 5,0,1 --at 7 --seconds 8 --away eu-central -- bin/regionfast --rate 7500 --ranges 12000 --accounts 200000 --settle-for 3s --drain 5s

| Phase | p99 of each second, ms |
| --- | --- |
| Five sixths of the core lost | 3,473, 2,687, 1,704, **950**, **410**, 258, 209, 193 |
| The core is back | 188, 188, 201, 193, 188, 418, 225, 270 |
| Half of it lost | 279, 193, 270, 242, 188, 197, 188, 188 |

## Other schemas on five nodes, in turns with cb830dda

These ran like the two ledgers above, but with steps of 7 s after 2 s of warming up. `serial` had 400 ranges. Each first step includes a cold start.
The host waits were 3, 2 and 2 s for cb830dda, and 3, 4 and 18 s for 97ea92f8.

| Ledger | Offered | CPU of cb830dda, µs | Of 97ea92f8 | p99 of cb830dda, ms | Of 97ea92f8 |
| --- | --- | --- | --- | --- | --- |
| `serial` | 2,000 | 1,865; 1,805; 1,727 | 1,821; 1,818; 1,816 | 724; 911; 739 | 1,346; 517; 845 |
| | 4,000 | 1,398; 1,341; 1,324 | 1,306; 1,326; 1,378 | 179; 162; 163 | 183; 183; 183 |
| | 6,000 | 1,289; 1,065; 1,078 | 1,088; 1,064; 1,072 | 1,575; 173; 174 | 376; 179; 186 |
| `mixed` | 2,500 | 1,574; 1,468; 1,364 | 1,476; 1,442; 1,523 | 359; 336; 338 | 382; 372; 380 |
| | 5,000 | 1,692; 1,367; 1,343 | 1,225; 1,288; 1,280 | 3,011; 1,454; 864 | 630; 833; 1,329 |
| | 7,500 | 1,200; 1,036; 1,060 | 974; 964; 1,030 | 2,499; 1,194; 1,368 | 421; 277; 504 |

**`serial` waits longer at 4,000 a second,** by 20 ms at p99 and 12 ms at the median, with the same CPU. We did not look for the cause.
`mixed` has a p99 about 40 ms higher in its cold first step, and does better at the higher rates. At 7,500 it achieved 7,441 to 7,508, where cb830dda achieved 6,660 to 7,153.
