# A region's loss under load, second by second

**Status:** three changes are in use: e8526384, 625e3591 and 8e8a270c. The aim of a longest wait of 3 s is missed.

**Problem, and how we knew.** With 25 nodes, two cores a region and 2,500 transfers a second, cutting us-east off gave
waits of 10 to 15 s.

**How we measured.** We had twelve cores of a shared machine, whose load average was 70 to 95. So all times are rough, and
two runs of one build differ by seconds. At full size the load generator had too few cores: in three runs of four its
connections timed out while the nodes had short queues. The fourth met the verdict, with a longest wait of 8.4 s. We then
halved everything, and kept the data on a memory disk:

```sh
regionfast bench ledger --cores-per-region 1 --nodes-per-region 3 --rate 1250 --connections 8750 --memory 1GiB \
  --accounts 500000 --ranges 30000 --duration 22s --drain 5s --lose us-east --lose-how cut
```

A private copy of the benchmark repeated that loss on one cluster, restarted it with each build, and traced more counters.
Its client, sweep and verdict were the usual ones. It did not check the ledger.

**The floor.** The survivors commit about 4,400 a second at best. The sweep is some 11,000 transfers, so the backlog cannot
end before 11,000 / (4,400 - 1,250) = 3.5 s. The elections and 7,000 logins add about 0.7 s. Served strictly by age,
the longest wait would then be near 3 s.

## Where the seconds went, before the changes

| Second | Commits | What happens |
| --- | --- | --- |
| 1 | 3,600 | Three regions work through their sweep. us-central has us-east's too, and can commit nearly none of it. |
| 2 | 2,400 | Elections, 4,700 logins and the released waiters meet. Queues reach 100 ms, and commits take over a second. |
| 3 and 4 | 2,400 | Windows fall to 50 to 120. Thousands of clients have timed out on transfers that did commit, and repeat them. |
| 5 and 6 | 3,200; 4,400 | The windows are open again. The last backlog is that of us-central's clients. |

The profile of the first four seconds is flat: shards 35%, SQL 20%, the links 15%, logins 4%, page faults 4%, and waiting
for admission 3%.

## What was changed

- **Spare processors only while bulk work runs.** Go had two more processors than cores at all times. On a full core the
  kernel then interrupts threads in the middle of their work. In one pair of runs with only `GOMAXPROCS` changed from 3 to
  1, the elections took one second and not two, refusals fell from 20,071 to 4,665, and every range was written after 6.4 s
  and not 10.0. But later in that run the shards stalled, as we think for a flush, which is why the spares still come with one.
- **Checkpoints wait,** twice at most. This was not measured by itself.
- **All of a crowd without a leaseholder is refused.** Refusals used to stop when 256 calls were left at a node, and those then
  outlasted their clients. Writes that ended because their client had hung up fell from about 1,300 to between 170 and 410,
  in runs that had the other two changes as well.

All three together, in alternating runs. Both builds have [the beat](the-beat.md).

| | Longest wait, s | Every range written, s | Timeouts | Refusals | Verdict |
| --- | --- | --- | --- | --- | --- |
| Without | 5.5; 9.6; 7.5 | 6.0; 10.2; 7.1 | 5,207; 10,165; 6,053 | 8,194; 23,306; 16,712 | met; missed; met |
| With | 5.1; 7.2; 6.1 | 5.1; 7.9; 6.4 | 3,473; 6,172; 3,632 | 5,059; 9,373; 7,073 | met in all |

**At full size, one run with all three missed the verdict,** with a longest wait of 30.7 s. Its ledger passed the check. The
generator shared two cores with the relay and ran 5.2 s late at the 99th percentile, and the nodes were 70% busy. So that
run cannot show what the nodes can do. It was [repeated on a machine of its own](loss-at-full-size.md).

With no loss, five nodes of one core at 2,500 a second took 924 µs for a transfer in place of 1,089, and p99 was 162 ms
against 161. At 300 a second it was 163 against 161. That is one pair of runs, side by side.

**A cost that we first missed.** Long statements need the spares too. Beside sixteen heavy queries the median rose from 84 ms
to 93, 97 and 102, and p99 from 160 ms to 165, 171 and 427. They now bring the spares back within a second, which gave 86 and
163 ms in one run. Its threshold was 3% of a core, and is now 5%, so that the collection of old versions stays below it.

## Tried, and not kept

Each is one run. The first is of the build before the changes, whose longest waits were 6.0 and 10.7 s. So is the second. The
rest are of the build after them, which took 5.7 s.

| Change | Longest wait, s |
| --- | --- |
| No ceilings for late commits, no limit on logins, and credits that last 900 ms | 9.5 |
| Twice the target delay, with one processor | 12.3 |
| 32 long waiters in place of 256 | 7.4 |
| That, no ceilings, and windows of at least 144 | 6.0 |
| 32 long waiters, no limit on logins, and admission within 150 ms | 7.3 |

Refusing a retry before its SQL runs was not built. About 4,500 refusals came after SQL had run, which at 0.1 ms each is
under 2% of the CPU of the recovery.

## What to do next

- **The backlog is not served oldest first.** In each second the oldest answered transfer was as old as the outage, so the
  longest wait is the whole recovery. A client that times out goes to another node, which does not know its age. One that
  waits for a connection is seen by no node. Strict order would be worth up to 2 s.
- **The last seconds belong to one region,** which has two regions' clients while the others have CPU to spare. Only
  running its transactions elsewhere would use that.
- Whether the limit on logins gains anything is still not known. It needs runs under TLS on a quiet machine.
- Nothing here was run with four cores a region, at the peak, or with busy loops.
- The test of [K21](bugs/k21-promise-3-needs-cpu.md) still fails. Its nodes can commit 33 transfers a second at most, and are
  offered 100. Its 100 probes need 3 s of that, so arithmetic alone does not rule it out.
