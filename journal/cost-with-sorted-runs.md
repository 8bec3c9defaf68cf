# The cost of a transfer with sorted runs: 85308f66 against 6634b882

The builds took turns, three runs each, on a quiet machine of 32 cores. The newer client drove both, and every run
passed the ledger's check. Figures are in the order of the runs, and `RATES` are a build's offered rates.

```sh
regionfast bench ledger --bin BUILD --cost --cores-per-region 2 --ranges 60000 --memory 3GiB --duration 12s --rate RATES
```

| Build | Offered | Achieved | CPU, µs | Busy, % | Allocations | p99, ms | Held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| old | 1,000 | 1,000; 985; 1,015 | 3,917; 4,026; 3,898 | 39; 40; 40 | 619; 665; 653 | 159; 158; 159 | 3 |
| old | 4,500 | 4,483; 4,503; 4,481 | 1,397; 1,363; 1,372 | 63; 61; 61 | 414; 416; 416 | 159; 160; 160 | 3 |
| old | 6,000 | 5,987; 6,006; 6,008 | 1,136; 1,116; 1,157 | 68; 67; 70 | 402; 404; 407 | 163; 184; 276 | 2 |
| old | 7,500 | 7,425; 7,488; 7,493 | 1,044; 954; 995 | 78; 71; 75 | 395; 392; 393 | 324; 355; 619 | 0 |
| new | 1,000 | 1,000; 994; 1,003 | 2,143; 2,283; 2,229 | 21; 23; 22 | 313; 295; 313 | 158; 158; 158 | 3 |
| new | 4,500 | 4,492; 4,500; 4,498 | 918; 959; 914 | 41; 43; 41 | 143; 143; 142 | 159; 160; 159 | 3 |
| new | 11,000 | 10,948; 11,027; 10,796 | 613; 576; 651 | 67; 64; 70 | 101; 101; 106 | 241; 174; 452 | 1 |
| new | 14,000 | 13,726; 14,110; 13,990 | 548; 518; 550 | 75; 73; 77 | 101; 98; 99 | 1,155; 500; 805 | 0 |
| new | 17,000 | 14,641; 16,798; 14,693 | 642; 512; 645 | 94; 86; 95 | 117; 98; 117 | 3,826; 1,290; 4,293 | 0 |

The machine's cores waited for the host's for 0.5 s in each of the old build's runs, and for 4.6, 1.1 and 2.2 s in the
new one's. That is at most 0.12% of their time.

- **At an equal rate** the median cost is 1.8 times lower at 1,000/s, and 1.5 times at 4,500/s.
- **With the cores three quarters busy** it is 1.8 times lower. The plan asks for 3. Neither build held that step.
- This compares every change between the builds, and not [sorted runs](sorted-runs.md) alone. At 4,500/s it shows no
  gain over [36c431af](cost-after-the-beat.md), which took 894 µs in a separate comparison.
