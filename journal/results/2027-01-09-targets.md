# Each target, and every run, at 4dcf1d8e

[targets.py](targets.py) has the commands. Unless a section says otherwise, they ran on a quiet virtual machine of 32 cores, whose
host had other tenants. Rivals took turns. Figures are in the order of the runs, and each passed its check of every answer,
but for four that are marked as unchecked.

## The cost of a transfer

Five nodes had two cores and 3 GiB each, and 60,000 ranges. To save time, both builds aged at once on cores of their own, and only the last two
steps took turns. The first build aged for 270 s, and ran those steps while the second aged for 348 s. 85308f66 was first in rounds one
and three, and being second may help. Each round tried one peak for 60 s, and then a rate for 12 s that was meant to fill the cores.

| Build | Step | Achieved | CPU, µs | Busy, % | p99, ms | Longest, ms | Worst region's local median over its trip, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 85308f66 | ageing | 3,504; 3,502; 3,500 | 1,671; 1,673; 1,679 | 59; 59; 59 | 159; 159; 159 | 306; 408; 332 | 6.8; 6.7; 6.8 |
| | its last minute | 3,508; 3,511; 3,493 | 1,662; 1,788; 1,682 | 58; 63; 59 | 159; 167; 159 | 349; 431; 297 | 6.3; 6.9; 6.4 |
| | peak | 4,992; 4,244; 4,993 | 1,361; 1,512; 1,394 | 68; 64; 70 | 247; 181; 242 | 672; 391; 829 | 8.6; 6.7; 10.5 |
| | 8,000/s | 7,076; 8,040; 8,002 | 1,221; 967; 985 | 86; 78; 79 | 4,849; 505; 1,194 | 10,292; 813; 3,095 | 2,778; 34; 111 |
| 4dcf1d8e | ageing | 6,290; 6,301; 6,303 | 804; 807; 803 | 51; 51; 51 | 160; 161; 160 | 319; 349; 317 | 8.6; 8.9; 8.6 |
| | its last minute | 6,299; 6,310; 6,298 | 783; 792; 785 | 49; 50; 49 | 160; 160; 160 | 335; 294; 292 | 8.2; 8.3; 8.1 |
| | peak | 8,974; 10,338; 8,997 | 668; 644; 622 | 60; 67; 56 | 161; 201; 160 | 319; 1,341; 351 | 9.4; 11.8; 8.7 |
| | 14,500/s | 14,482; 14,284; 14,560 | 516; 605; 513 | 75; 86; 75 | 239; 1,014; 280 | 495; 2,210; 739 | 15; 67; 15 |

- **A third of the CPU: missed.** It is 0.52 by the medians. Only one run of each build reached the 80% busy that the target asks for.
- **Three times the peak: missed.** It is about twice: 9,000 to 10,350/s, against 4,250 to 5,000.
- A local median within 10 ms of the trip is met up to 9,000/s.
- The largest node had 1,600 MiB, against 1,410 at the older build's lower rate.
- **The roofline is 69 µs** by calculation, and a model of this protocol with the real SQL engine and store took about 300. We ended at 516.

The other ledgers had young clusters, one core a region and steps of 5 s, and the four ran at once. The host took 26, 90 and 122 core-seconds
of the three rounds. A step is the rate achieved, CPU in µs, percent busy, and p99 in ms. A star marks a collapse, with transfers left unfinished.

```
--function --uniform
old 2010,1481,60,170 3076,1031,63,492 3538,995,70,450    new 2971,929,55,164 5188,740,77,327 6197,691,86,335
    2003,1664,67,185 3025,1058,64,630 3588,998,72,525        2986,864,52,164 5111,752,77,459 4696,858,81,7028*
    1990,1258,50,193 3030,1002,61,588 3557,980,70,835        2982,970,58,168 5251,756,79,333 4431,990,88,7422*
--one-by-one --for-update --uniform
old 1296,2481,64,518 2025,1553,63,600 2311,1510,70,615   new 2031,1517,62,474 3512,1184,83,496 4403,1041,92,551
    1265,2724,69,485 2011,1574,63,651 2368,1516,72,600       2003,1467,59,473 3349,1185,79,667 3881,1182,92,2658
    1283,2515,65,474 2009,1541,62,691 2373,1440,68,785       1993,1555,62,474 3459,1194,83,609 3491,1257,88,3108
--schema mixed
old 1507,2049,62,414 2202,1206,53,171 2889,1161,67,280 1398,2945,82,10780*
    1491,2066,62,349 2154,1264,54,173 3015,1084,65,198 1424,2889,82,8568*
    1533,2055,63,442 2185,1256,55,176 2990,1054,63,274 1090,3604,79,9682*
new 1497,1393,42,523 2174,1156,50,161 2900,939,54,290 3642,901,66,163
    1516,1377,42,561 2172,1189,52,173 2911,1079,63,307 3583,921,66,164
    1520,1390,42,504 2219,1247,55,167 2899,1080,63,304 3568,951,68,163
--fee
old 1989,1397,56,165 2465,1151,57,355 2996,1015,61,436 3524,991,70,188
    1970,1575,62,162 2468,1170,58,456 2980,1060,63,341 3474,996,69,168
    2010,1309,53,171 2519,1128,57,437 3014,981,59,404 3523,975,69,256
new 3955,789,62,164 5863,673,79,432 6807,620,84,439 7835,550,86,403
    3870,779,60,208 5166,761,79,2039 6963,634,88,1384 7753,581,90,1794
    3997,800,64,170 5320,753,80,1888 6716,621,83,501 3774,1197,90,7987*
```

**Half of the CPU is missed for all three:** 752 against 995, 1,185 against 1,510, and 921 against 1,084. The older build's cores were the less busy in
the first two, which flatters the newer. These steps do not fix the peak with `--fee`, and do not show it doubled.

### Short runs with no rival

These ran on eight cores during the ageing, which they shared with its relays and loads. So they are no fair test of a target that they miss.

| | The three runs | Target |
| --- | --- | --- |
| A subscription at 5,000/s: most lag, s | 0.47; 0.54; 0.29 | 2: met |
| Its cut-over, s | 0.72; 0.72; 0.69 | 5: met |
| The uniform ORM ledger at 2,000/s: achieved, and p99 | 1,599, 4.6 s; 1,607, 5.8 s; 1,666, 4.4 s | 1 s: **missed** |
| Serial ids, one core a region: p99 at 2,000, 3,000 and 4,000/s, ms | 174, 226, 199; **a collapse** at 2,000/s, unchecked; 183, 205, 208 with 14 unfinished | 200: **missed** |
| Five nearly idle nodes, 60,000 ranges: every range written after a kill, s | 10.6; 7.5; 7.5, all unchecked, as their 90 s ran out during the check | The target is for leases, whose time was not kept. |

## A small cluster for 30 minutes

This one run was of ef833857, on eight cores of a shared machine: `--cores-per-region 1 --memory 512MiB --ranges 12000 --rate 4000`.
**It missed.** The p99 was over 200 ms in 21 minutes, and the longest wait was 2.0 s, against 1. No transfer failed. The 95
elections include splits, and no node logged a lost lease. The tail grows with age, and we did not find the cause. Each minute's p99, in ms:

```
184 172 180 172 238 180 184 168 193 213 193 201 360 205 229 246 246 287 336 262 246 221 229 344 287 246 270 287 233 242
```

## Losing us-east

These had 25 nodes and 60,000 ranges. The target is the verdict in every run, so **both rows miss.** No transfer failed or was left
unfinished. With two cores a region, the relay and the load had ten cores, and the light ORM runs had the other twelve.

| | Cut | Kill | Cut, TLS | Kill, TLS | Cut | Kill |
| --- | --- | --- | --- | --- | --- | --- |
| **Two cores, 2,500/s** | missed | missed | missed | missed | met | missed |
| Longest wait, s | 10.8 | 9.6 | 37.6 | 17.4 | 6.2 | 10.1 |
| Every range written, s | 11.5 | just over 10.0 | never | 18.0 | 6.5 | 10.5 |
| Normal after, s | 11 | 10 | never | 18 | 6 | 11 |
| Over 2 s, of about 87,500 | 14,104 | 10,214 | 45,293 | 20,399 | 3,275 | 13,836 |
| p99 before; after takeover, ms | 162; 384 | 162; 192 | 162; 20,283 | 161; 5,374 | 161; 185 | 164; 198 |
| **Four cores, 7,000/s** | met | met | met | missed | met | met |
| Longest wait, s | 5.0 | 4.4 | 9.2 | 10.3 | 4.4 | 4.4 |
| Every range written, s | 4.7 | 4.7 | 9.6 | 10.2 | 4.3 | 4.6 |
| Normal after, s | 5 | 5 | 9 | 11 | 4 | 5 |
| Over 2 s, of about 245,000 | 4,262 | 3,564 | 27,453 | 28,274 | 3,026 | 3,714 |
| p99 before; after takeover, ms | 162; 197 | 162; 194 | 162; 197 | 162; 247 | 161; 191 | 165; 197 |
| Core-seconds lost to the host in that round of six minutes | 111 | 56 | 9 | 26 | 12 | 175 |

Five nodes with one core each and 12,000 ranges ran on a shared machine:

- Beside sixteen heavy queries, at 2,000/s, p99 was 161, 163 and 161 ms. That meets the target of 250.
- Losses at 4,000/s, in the order of the first five columns above, had longest waits of 32.9, 4.5, 7.9, 14.3 and 6.6 s. Only the second met the verdict.

[The seventh cluster](../full-size.md#the-seventh-cluster) has the runs on separate machines. Both 25 machines and 150 nodes missed at 50,000/s.

## The ORM ledger

These clusters ran at once on twelve cores. The fee rows were offered 100/s through 20 connections, so the rest stayed unfinished.

| | PostgreSQL | Regionfast | Target |
| --- | --- | --- | --- |
| p99 at 100/s, ms | 1,316; 1,404; 1,185 | 305; 344; 323 | half: met |
| Median from us-east | 321; 319; 318 | 76; 74; 76 | lower: met |
| From us-central | 45; 45; 44 | 146; 143; 146 | none |
| From us-west | 411; 409; 408 | 216; 213; 216 | lower: met |
| From eu-west | 907; 905; 904 | 254; 251; 254 | lower: met |
| From eu-central | 1,087; 1,085; 1,083 | 294; 291; 294 | lower: met |
| The fee's look-up, p99 | 117; 116; 116 | 1.6; 1.2; 1.9 | 2: met |
| A fee account added to first, a second | 3.8; 4.0; 3.7 | 4.3; 5.3; 4.1 | as many: met |
| Added to last | 11.1; 11.5; 11.2 | 57.9; 61.0; 58.3 | as many: met |
| Locked | 1.9; 2.0; 2.3 | 4.7; 5.2; 4.4 | as many: met |
| The queue, jobs a second | 151; 154; 155 | 149; 151; 150 | as many: **missed** by 3% |
| Its slowest region | 8.0; 8.0; 8.0 | 16.7; 16.6; 16.5 | none starves: met |
| us-east killed at 100/s: longest wait, s | | 4.4; 3.0; 3.6 | 10: met, but the first and third runs were normal too late for the verdict |
| The same under the queue | | 2.7; 2.7; 2.6 | 10: met |

## The month end

This had two million entries, where the targets ask for ten. Times are in seconds, cut off at hundredths. A pair is from near and from far.

| Step | PostgreSQL | Regionfast | Payments' p99 on PostgreSQL, ms | On Regionfast |
| --- | --- | --- | --- | --- |
| `payments_alone` | 3.00; 3.00; 3.00 | 3.00; 3.00; 3.00 | 158; 160; 158 | 106; 106; 106 |
| `copy` | 10.60; 10.47; 9.70 | 8.34; 6.76; 8.26 | 183; 193; 192 | 302; 349; 356 |
| `index` | 0.72; 0.59; 0.59 | 3.89; 3.53; 3.69 | 164; 169; 178 | 383; 280; 351 |
| `sum_entries` | 0.18, 0.27; 0.13, 0.26; 0.12, 0.23 | 0.18, 0.39; 0.13, 0.39; 0.16, 0.36 | 162; 163; 159 | 342; 107; 379 |
| `sum_partition` | 0.03, 0.13; 0.02, 0.15; 0.02, 0.13 | 0.05, 0.10; 0.05, 0.11; 0.05, 0.10 | 163; 160; 166 | 325; 105; 109 |
| `trial_balance` | 0.13, 0.22; 0.12, 0.23; 0.11, 0.22 | 0.30, 0.42; 0.33, 0.43; 0.30, 0.49 | 164; 161; 160 | 110; 111; 112 |
| `reconcile` | 0.75, 0.89; 0.81, 0.95; 0.70, 0.84 | 0.50, 0.56; 0.45, 0.59; 0.55, 0.64 | 163; 159; 159 | 109; 110; 114 |
| `settlement_join` | 0.19, 0.31; 0.22, 0.34; 0.19, 0.27 | 0.35, 0.40; 0.40, 0.46; 0.50, 0.51 | 163; 171; 158 | 108; 108; 107 |
| `top_merchants` | 0.20, 0.29; 0.18, 0.29; 0.16, 0.34 | 0.39, 0.46; 0.35, 0.45; 0.38, 0.50 | 160; 190; 162 | 125; 114; 110 |
| `daily_volume` | 0.42, 0.49; 0.36, 0.48; 0.35, 0.45 | 0.28, 0.31; 0.27, 0.35; 0.29, 0.36 | 161; 168; 164 | 123; 122; 107 |
| `wallet_year` | 0.00, 0.12; 0.00, 0.12; 0.00, 0.12 | 0.05, 0.10; 0.04, 0.10; 0.05, 0.13 | 158; 196; 196 | 106; 124; 108 |
| `merchant_month` | 0.03, 0.16; 0.04, 0.14; 0.03, 0.14 | 0.10, 0.18; 0.09, 0.17; 0.10, 0.18 | 159; 177; 160 | 104; 127; 107 |
| `last_20_merchant` | 0.00, 0.12; 0.00, 0.12; 0.00, 0.12 | 0.05, 0.10; 0.04, 0.10; 0.04, 0.10 | 161; 166; 191 | 127; 104; 103 |
| `last_20_fees` | 0.00, 0.12; 0.00, 0.12; 0.00, 0.11 | 0.03, 0.10; 0.03, 0.09; 0.04, 0.10 | 164; 163; 157 | 125; 127; 103 |
| `one_transfer` | 0.00, 0.12; 0.00, 0.12; 0.00, 0.12 | 0.03, 0.12; 0.04, 0.12; 0.04, 0.13 | 159; 158; 169 | 106; 122; 105 |
| `export_month` | 0.11, 0.23; 0.11, 0.23; 0.11, 0.22 | 0.13, 0.22; 0.17, 0.22; 0.17, 0.21 | 171; 161; 159 | 105; 105; 105 |
| `save_balances` | 0.30; 0.33; 0.39 | 0.83; 0.83; 0.95 | 169; 193; 176 | 126; 109; 146 |
| `interest_at_once` | 1.16; 0.97; 1.22 | 1.15; 1.07; 1.11 | 1224; 997; 1167 | 1744; 2191; 2211 |
| `interest_batches` | 1.88; 1.83; 1.82 | 4.71; 4.54; 4.71 | 235; 190; 198 | 922; 1140; 1007 |
| `pg_restore` | 4.86; 4.96; 4.87 | 28.39; 25.43; 24.52 | 239; 243; 270 | 239; 403; 166 |

| Target | Result |
| --- | --- |
| COPY in PostgreSQL's time | met |
| `pg_restore` in PostgreSQL's time | **missed:** five times |
| 20 µs for a loaded row | 19.7; 17.9; 21.1, or 15.7; 15.1; 17.1 less the payments' share. PostgreSQL took 18.7; 17.9; 16.0 in all. |
| An index in twice PostgreSQL's time | **missed:** six times |
| Each report within 200 ms of PostgreSQL's | **missed** by four of thirteen, by up to 0.11 s at the median |
| Interest in twice PostgreSQL's time | met at once, and **missed** in batches |
| Payments stop no longer than there | **missed:** 1.7; 2.2; 2.3 s against 1.3; 1.0; 1.2, and in batches 1.6; 1.7; 1.5 against 0.3; 0.2; 0.3 |
| Payments' p99 of 250 ms | **missed** beside COPY and the index, and at times beside two reports and the restore. None failed. |

The largest server had 6,429, 5,256 and 4,578 MiB. PostgreSQL's had at least 1,083.

## Not measured

- Cost: the peak of 25 nodes, 30 minutes with two cores a region, bb67292, PostgreSQL with early release, and idle CPU, scans and restarts against 85308f66.
- Losses: those at 70% and 100% of a measured peak, 2,000 replicas a node, busy loops, a second loss, 600,000 ranges, an hour's absence, an emptied node, and 40 GB on one node.
- Size: 100,000/s on 50 machines, and 1,000 nodes.
- A loss under serial ids, a fee account, or the ORM ledger at 2,000/s.
- The month end at ten million entries, and at one million.
