# What the safe defaults cost in the model

**Question.** What does a transfer pay for the witness in another region, and for the other fixes since 94960018?

The builds were 94960018 and a64a4366. The second has the far witness by default, `balance_load` off, unique keys that are held at once, the new anchor, and the checks of reads under locks.
It was also run with `--witness-in-another-region=false`, which leaves only the other fixes. The three took turns, three times, on a virtual machine of 32 cores that ran nothing else. Each cluster was new, and every answer was checked.

```sh
regionfast bench ledger --secure --nodes-per-region 3 --cores-per-region 3 --accounts 2000000 --ranges 36000 --memory 3GiB \
    --rate 5000,12500 --duration 15s --warm-up 5s --drain 10s
```

| | 94960018 | a64a4366, near witnesses | a64a4366, defaults |
| --- | --- | --- | --- |
| 5,000/s: p99, ms | 167; 164; 164 | 164; 166; 165 | 166; 166; 164 |
| 5,000/s: a local transfer's median, ms | 84; 81; 80 | 80; 82; 81 | 115; 116; 114 |
| 5,000/s: a read's median, ms | 9; 7; 7 | 7; 9; 7 | 39; 40; 39 |
| 5,000/s: CPU, µs | 1,581; 1,437; 1,382 | 1,403; 1,538; 1,498 | 1,581; 1,701; 1,514 |
| 12,500/s: p99, ms | **4,620**; 170; 168 | 168; 170; 167 | 173; 177; 169 |
| 12,500/s: a local transfer's median, ms | **1,139**; 89; 86 | 86; 89; 86 | 121; 124; 120 |
| 12,500/s: a read's p99, ms | **4,645**; 187; 183 | 181; 186; 180 | 237; 241; 231 |
| 12,500/s: CPU, µs | 1,009; 873; 804 | 811; 859; 806 | 892; 946; 882 |
| The machine's cores waited for their host, s | 28; 6; 1 | (with the next column) | 4; 39; 6 |

The far witness adds 34 ms to a local transfer, 32 ms to a read, and a tenth to the CPU at 12,500 a second. It adds 2 to 7 ms to the p99 there. The other fixes together cost this workload nothing that these runs can show.

The steps were short and the clusters young, so these are no peaks. No loss of a region was played. The one collapse was of the older build, in the run in which its host was busy.
