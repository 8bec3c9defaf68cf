# The first steps of the new data path, measured together

The arena, the leaseholder's memory, the short path of replication and the cheaper gateway were each measured alone.
This entry times them together against 85308f66, on a quiet machine of 32 cores, alternately, three runs each. The newer
commit's client drove both builds, and every run passed the ledger's check. Figures are in the order of the runs.

With the cores nearly full, a transfer costs 1.4 to 1.6 times less, where the plan asks for 3. At a light load it costs
the same. A region's loss takes about half as long, and still misses its target in every run.
**No aged cluster was measured,** and steps lasted 15 s, so no rate here is a peak.

## The cost of a transfer: 85308f66 against b5e9ac69

```sh
regionfast bench ledger --bin BUILD --cost --cores-per-region 2 --ranges 60000 --memory 3GiB --duration 15s --rate RATES
```

| Build | Rate | CPU, µs | Cores busy, % | Allocations | p99, ms | Held |
| --- | --- | --- | --- | --- | --- | --- |
| old | 1,000 | 3,829; 3,910; 3,962 | 38; 39; 39 | 578; 613; 605 | 158; 159; 158 | 3 |
| old | 4,500 | 1,396; 1,388; 1,416 | 63; 62; 64 | 415; 424; 423 | 161; 161; 160 | 3 |
| old | 6,000 | 1,152; 1,126; 1,165 | 69; 67; 70 | 411; 405; 407 | 347; 162; 173 | 2 |
| old | 7,500 | 1,156; 1,016; 1,343 | 86; 77; 90 | 438; 394; 463 | 2,843; 370; 3,342 | 0 |
| new | 1,000 | 3,919; 3,694; 4,042 | 39; 37; 40 | 366; 336; 323 | 158; 158; 158 | 3 |
| new | 4,500 | 1,349; 1,292; 1,411 | 61; 58; 64 | 181; 177; 177 | 158; 158; 159 | 3 |
| new | 7,500 | 1,016; 970; 1,040 | 76; 73; 78 | 144; 147; 146 | 160; 159; 211 | 2 |
| new | 10,000 | 812; 758; 843 | 81; 76; 84 | 140; 136; 140 | 473; 284; 851 | 0 |
| new | 12,500 | 732; 665; 719 | 90; 84; 92 | 133; 129; 130 | 914; 398; 1,223 | 0 |

The old build's third run achieved only 6,702 of 7,500/s. The host took the most CPU from the third pair of runs.

- **At about equal use of the cores,** the median falls from 1,156 µs to 812 or 719. None of those steps held its p99.
  The old build was overloaded in two of them, which flatters the ratio.
- **At an equal rate,** the gain is nothing at 1,000/s, 3% at 4,500/s and 12% at 7,500/s. The runs overlap at each.
- **The highest step that held** in two runs of three rose from 6,000 to 7,500/s. The next tried was 10,000.

## Stages

These are medians in µs, or sums of medians, at each build's last step. The floor is calculated from measured
primitives, for five nodes at 22,000/s.

| Stage | Old, 7,500/s | New, 12,500/s | Floor |
| --- | --- | --- | --- |
| Client protocol | 110 | 70 | 6 |
| SQL | 130 | 96 | 1 |
| Gateway | 129 | 84 | 0.5 |
| Leaseholder: locks and escrow; the store's reads | 72; 77 | 78; 22 | 3.4 |
| Replication: Raft; the log's append; applying; decoding | 25; 38; 47; 24 | 14; 32; 25; 28 | 2 |
| Shards' loop and upkeep | 118 | 77 | in the row above |
| Store: writes; flush; compaction | 69; 32; 143 | 24; 17; 3 | 39 |
| Log: write and sync | 25 | 21 | 8.8 |
| Transport | 71 | 61 | 1.3 |
| Go's scheduler | 25 | 32 | 7.5 |
| Go's collector; clock, liveness and placement | 32; 2 | 18; 5 | 0 |
| Median of the totals | 1,156 | 719 | 69 |

Compaction comes in bursts, which also flatters the new build here. Its burst fell in the step of 7,500/s (70 to 82 µs),
and the old build took only 6 to 16 µs at 6,000/s.

**The largest cost is now replication with the shards' loop,** 176 µs, and then SQL with the client protocol, 166. The
largest single stage is SQL. The leaseholder's own stage did not fall, though its reads did.

Below saturation, being awake costs most, and it grew. At 4,500/s the scheduler went from 65 to 172 µs, the transport
from 138 to 171, and clock, liveness and placement from 3 to 18. That took most of what was saved. The cause was not
looked for.

## The loss of a region: 85308f66 against 08aa90dc

```sh
regionfast bench ledger --bin BUILD --cores-per-region 2 --rate 2500 --nodes-per-region 5 --memory 1GiB \
  --accounts 1000000 --ranges 60000 --duration 35s --drain 10s --lose us-east --lose-how cut --lose-at 5s
```

| | Old | New | Target |
| --- | --- | --- | --- |
| Longest wait, s | 26.3; 20.2; 25.0 | 15.0; 10.3; 10.2 | 10 |
| Every range written, s | 26.9; 21.1; 25.6 | 14.7; 11.3; 10.9 | 10 |
| Waits normal after, s | 27; 22; 27 | 16; 11; 11 | 20 |
| Transfers over 2 s, of about 87,500 | 41,264; 26,392; 36,453 | 19,209; 11,499; 12,430 | |
| p99, s | 18.0; 13.2; 18.7 | 9.3; 6.7; 6.6 | |
| CPU for a transfer, µs | 3,457; 3,407; 3,434 | 3,450; 3,383; 3,402 | |

No transfer failed or was left unfinished. The verdict was missed in all six runs. These runs do not show which change
shortened the wait.
