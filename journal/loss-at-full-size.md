# A region's loss at full size, on a machine of its own

[The changes for a loss under load](loss-under-load.md) were measured at half size on a crowded machine. This entry runs
cbd86ee1 at full size, on a virtual machine of 32 cores that ran nothing else. Its host had other tenants.

**With four cores a region the verdict was met in all three runs. With two it was met in one of three,** and in the worst
run the cluster did not recover while the region was away. Every run passed the ledger's check, and no transfer failed.

```sh
regionfast bench ledger --cores-per-region CORES --rate RATE --nodes-per-region 5 --memory 1GiB \
  --accounts 1000000 --ranges 60000 --duration 35s --drain 10s --lose us-east --lose-how cut --lose-at 5s
```

The two settings took turns. Figures are in the order of the runs.

| | 2 cores, 2,500/s | 4 cores, 7,000/s | Target |
| --- | --- | --- | --- |
| Verdict | missed; missed; met | met in all | met |
| Longest wait, s | 44.7; 19.4; 8.3 | 5.5; 5.5; 5.3 | 10, with an aim of 3 |
| Every range written, s | never; 19.7; 8.8 | 5.5; 5.5; 5.4 | 10 |
| Waits normal after, s | never; 20; 9 | 9; 6; 5 | 10 s after those |
| Transfers offered | 87,617; 87,263; 87,235 | 244,586; 245,562; 244,928 | |
| Unfinished | 15,807; 0; 0 | 0; 0; 0 | 0 |
| Over 2 s | 70,470; 30,413; 9,223 | 4,933; 5,239; 5,303 | |
| p99 before the loss, ms | 168; 176; 162 | 170; 161; 163 | 200 |
| p99 after takeover, ms | 34,341; 6,472; 197 | 199; 189; 194 | 300 |
| CPU for a transfer, µs | 5,179; 3,251; 2,890 | 1,976; 1,922; 2,002 | |
| The generator's lateness at p99, ms | 1,699; 102; 9 | 40; 13; 21 | |
| The relay's late writes, % | 3.80; 1.05; 0.05 | 1.26; 0.06; 0.13 | |
| Seconds that all cores waited for the host's, in the whole run | 391; 26; 2 | 241; 60; 95 | |

## What this shows

- With two cores, the worse runs are those in which the host took more CPU. That is no excuse: it took 7% of the
  machine in the first run and 0.5% in the second, and four cores stood 6% with no harm. Two cores at this rate have no slack.
- **These runs show no gain with two cores.** On another machine of the same kind, [08aa90dc](first-steps-of-the-new-data-path.md)
  had longest waits of 15.0, 10.3 and 10.2 s, and 85308f66 had 26.3, 20.2 and 25.0. Both our best and our worst run lie
  outside those. No older build ran beside this one, so a regression is not ruled out either.
- The first run was not profiled, so we do not know what kept it from recovering. In it 135,497 requests had to connect,
  against 27,942 in the run that met the verdict.
- Kills and `--secure` were not run.

## Beside the older build

08aa90dc and 4d8c395d then took turns with two cores a region, under the newer client, with `--profile` on. The host took under
0.1% of the machine. Every run passed the ledger's check, and missed the verdict.

| | 08aa90dc | 4d8c395d |
| --- | --- | --- |
| Longest wait, s | 43.5; 35.8; 21.2 | 15.2; 18.6; 11.5 |
| Every range written, s | never; never; 22.1 | 16.3; 18.9; 11.9 |
| Requests that had to connect | 126,000; 80,903; 50,998 | 38,791; 48,469; 31,888 |
| CPU for a transfer, µs | 5,269; 3,899; 3,471 | 3,078; 3,176; 3,063 |

So there was no regression. Machines of one kind differ by more than these builds do, and only runs that take turns can be compared.
The newer build's profile is flat but for the transport: writes to links take 10 to 11%, reads 3% and compression 2 to 2.5%.
