# The cost of a transfer: 85308f66 against 36c431af

The builds took turns, three runs each, on a virtual machine of 32 cores that ran nothing else. Its host was busy. The
newer client drove both, and every run passed the ledger's check. Figures are in the order of the runs.

```sh
regionfast bench ledger --bin BUILD --cost --cores-per-region 2 --ranges 60000 --memory 3GiB --duration 15s --rate RATES
```

| Build | Offered | Achieved | CPU, µs | Busy, % | Allocations | Local median, ms | p99, ms | Held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 1,000 | all | 4,172; 3,945; 3,941 | 42; 40; 40 | 579; 625; 601 | 74.0; 71.4; 71.3 | 160; 158; 159 | 3 |
| old | 4,500 | all | 1,433; 1,465; 1,413 | 65; 66; 63 | 417; 421; 423 | 76.0; 79.0; 74.5 | 211; 244; 164 | 1 |
| old | 6,000 | all | 1,183; 1,154; 1,141 | 71; 69; 69 | 410; 405; 407 | 90.4; 77.6; 75.8 | 721; 214; 197 | 1 |
| old | 7,000 | all; all; 6,072 | 1,095; 1,062; 1,372 | 77; 75; 83 | 397; 400; 487 | 98.4; 95.9; 1,935 | 493; 463; 5,358 | 0 |
| new | 1,000 | all | 2,511; 2,295; 2,715 | 25; 23; 27 | 340; 294; 343 | 72.6; 71.8; 74.5 | 159; 158; 159 | 3 |
| new | 4,500 | all | 978; 892; 894 | 44; 40; 40 | 160; 158; 160 | 73.9; 73.0; 72.7 | 160; 159; 159 | 3 |
| new | 10,000 | all | 739; 665; 768 | 74; 67; 77 | 127; 120; 122 | 98.0; 77.7; 93.2 | 860; 165; 473 | 1 |
| new | 13,000 | 12,735; all; 10,528 | 650; 563; 869 | 83; 73; 91 | 115; 111; 142 | 104; 83.1; 1,942 | 886; 325; 6,914 | 0 |
| new | 16,000 | 11,664; all; 9,581 | 781; 498; 956 | 91; 80; 92 | 135; 108; 158 | 2,062; 87.0; 6,464 | 6,046; 440; 19,497 | 0 |
| new | 19,000 | 12,959; 16,182; 11,958 | 751; 608; 789 | 97; 98; 94 | 128; 119; 133 | 4,235; 1,149; 4,981 | 11,321; 4,166; 14,107 | 0 |

The machine's cores waited for the host's for 70, 41 and 60 s in the old build's runs (2.0, 1.2 and 1.7% of their time),
and for 171, 3 and 414 s in the new one's (3.0, 0.1 and 6.6%). Only the new build's second run was undisturbed, so it has
no fair partner. Above 4,500/s the relay wrote up to 13% late in the other two, and at most 0.17% in that one.

- **At an equal rate** the median cost is 1.6 times lower, both at 1,000/s and at 4,500/s. The runs do not overlap.
- **At about equal use of the cores** it is 1.5 to 1.7 times lower: 1,095 µs against 739 or 650. The plan asks for 3.
- 10,000/s held in one run of three, and nothing higher held. No rate between 4,500 and 10,000 was tried.
- At the two light loads the local median is about the same in both builds.

## Stages, in µs

| Stage | Old, 4,500/s, median | New, 4,500/s, median | Old, 7,000/s, median | New, 13,000/s, median | New, 16,000/s, best run |
| --- | --- | --- | --- | --- | --- |
| Client protocol | 100 | 79 | 80 | 72 | 57 |
| SQL | 146 | 96 | 122 | 98 | 79 |
| Gateway | 141 | 96 | 112 | 90 | 74 |
| Leaseholder | 89 | 64 | 68 | 62 | 49 |
| Store: reads | 82 | 61 | 86 | 24 | 20 |
| Raft | 35 | 17 | 24 | 14 | 10 |
| Log: append | 46 | 27 | 40 | 27 | 21 |
| Applying | 63 | 22 | 49 | 20 | 18 |
| Decoding | 34 | 30 | 24 | 24 | 18 |
| Shards' loop and upkeep | 200 | 116 | 123 | 67 | 50 |
| Store: writes | 97 | 29 | 75 | 32 | 24 |
| Store: flush | 33 | 15 | 31 | 23 | 12 |
| Store: compaction | 31 | 15 | 111 | 0 | 0 |
| Log: write and sync | 118 | 47 | 34 | 13 | 10 |
| Transport | 135 | 112 | 73 | 43 | 30 |
| Go's scheduler | 60 | 63 | 28 | 14 | 12 |
| Go's collector | 27 | 15 | 31 | 15 | 12 |
| Clock, liveness and placement | 5 | 10 | 2 | 5 | 2 |
| Total | 1,433 | 894 | 1,095 | 650 | 498 |

Compaction comes in bursts. None fell in the new build's step of 13,000/s, which flatters it. At 10,000/s it took 34 to 44 µs.
The largest cost is now the client protocol, SQL and the gateway, which together take 40%.

## An aged cluster: one run of the same code (4d8c395d)

This used the same command with `--duration 60s --rate 7000,7000,7000,7000,7000,10000,13000`, on another such machine.
The host took 0.3% of its time, and the ledger passed its check. **It is one run, and the old build was not run beside it.**

| Minute | Offered | CPU, µs | Busy, % | Allocations | Compaction, µs | Store: writes, µs | Local median, ms | p99, ms | Held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 7,000 | 786 | 55 | 127 | 26 | 36 | 75.6 | 161 | yes |
| 2 | 7,000 | 773 | 54 | 117 | 50 | 32 | 75.0 | 161 | yes |
| 3 | 7,000 | 793 | 56 | 119 | 62 | 34 | 75.4 | 161 | yes |
| 4 | 7,000 | 897 | 63 | 124 | 124 | 32 | 76.8 | 163 | yes |
| 5 | 7,000 | 930 | 65 | 118 | 125 | 35 | 78.5 | 165 | yes |
| 6 | 10,000 | 751 | 75 | 172 | 28 | 65 | 86.3 | 558 | no |
| 7 | 13,000, of which 11,678 were achieved | 809 | 95 | 211 | 53 | 75 | 3,310 | 12,288 | no |

No step after the fifth minute held, so this gives no peak. From the sixth minute the store's writes cost twice as much,
and allocations rise by half or more. The young clusters showed neither at those rates. Collecting old versions begins
then, and is our guess at the cause, though its own stage shows only 6 µs. The profile was not examined.
