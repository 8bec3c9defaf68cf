# A sick node loses its leases

**Status:** in use (package `health`).

**Problem, and how we knew.** A dead node cost two seconds, but one that was up and could not commit kept its leases for
good, while `status` said that all was healthy:

| Fault, at eb4638d | Effect |
| --- | --- |
| One disk of ten nearly full | 58 of 100 updates failed, after 5, 60 and 120 s |
| A leader's pings pass, and its appends do not | no write for the 120 s that were watched |
| A leader's syncs take 1.8 s | the median write took 1.8 s |
| One machine of 100 loses half its CPU | everybody's p99 doubled |

## Who judges, and by what

These were weighed by argument, and only the last was built.

| Option | Trouble |
| --- | --- |
| Fixed limits, such as "a sync over 100 ms" | An overload or a slow disk type makes every node sick at once. |
| Compare commit times | A quorum is 40 ms from one region and 90 ms from another, and a node without leases has no commits by which to be found well. |
| Followers judge each range's leader | It costs something for each of 60,000 ranges, and idle ones show nothing. |
| **Each node measures what a commit waits for, and compares that with its active peers' figures** | It relies on the sick node to act. If it cannot even do that, its pings stop too. |

There are three measures: syncs, waits for a core, and the round trip of a probe on the connection that replication uses.
None depends on holding leases. The probe and its answer are 1,536 bytes, so a path that loses only full packets loses them.
That costs about 25 kB/s each way with four active peers. A node is slow if it is over four times its active peers' median, plus a
floor, in six of the last eight half-seconds. A pause of 400 ms spoils one or two.

**Starved or only busy?** Both queue. The region that inherits a lost region's clients must keep its leases, as they would
overload the next node too. CPU time tells the two apart: a busy node uses more than its peers, and a starved one no more.

**When is it well?** A starved node that has no leases has no queue either, so a timer alone would give them back again and
again. It spins for half a second in every ten, and is well once it gets half as much CPU again as it did when it fell sick.
For the other measures, a relapse within 30 s doubles the probation.

## Results

In the simulator (`go test ./internal/sim -run ASickNode -v`, at c0b83dc, four seeds each), every range took a write:

| Fault | After |
| --- | --- |
| A full disk | 0.7 s |
| Syncs of 100 ms; of 1.8 s | 3.3 to 3.5 s; 3.5 to 3.9 s |
| Data lost, or only large messages; inwards, outwards or both | 2.6 to 5.4 s |
| Data 800 ms late | 5.5 to 6.1 s |

With a CPU budget (`-run TestOverloadOfAStarvedNode -overload`, at 6533760, one seed), a node that lost 70% of its CPU at half
the peak had no leases after 3.4 s, and p99 was back from 3.3 s to about 160 ms after 7 s.

With real processes, on a machine that was busy with other work, one run each. The victim was stopped with SIGSTOP whenever
it had used 60% of its earlier CPU in a tenth of a second. The figures are each second's p99, which was 160 ms before.

| | Sick after | p99 |
| --- | --- | --- |
| It gives up its leases (c0b83dc; 15 nodes, 2,000/s) | 4 s | 3.8 s, then 160 ms, and then up to 10.7 s until the fault ended |
| **It also sends its clients away** (47d81b1; 10 nodes, 800/s) | 6 s | 369 ms at worst, and 160 ms from then on |
| The same, but stopped for 70 ms of every 100 | 3 s | 483 ms at worst, and 160 ms from then on |

The two rows differ in load too, so only their shapes compare.

## What failed, and wrong guesses

- *Leases are not all of a node's work.* It is also the gateway of a share of the clients, and drivers do not look at
  `/health/ready`. So a node that is short of CPU or network refuses connections, if another in its region is well. The
  price is that an application which knows only that node's address is locked out, where before it was slow.
- *A busy node seemed to have a slow disk.* The task that times a sync also waits for a core. After a region's loss at 70% of
  the peak, three survivors in turn were found sick, each passing its leases to the next. Only the simulator's CPU budget
  showed it. Four times the wait for a core is now deducted from the other two measures.
- *We assumed that a starved node could transfer its leases.* With queues of 1 to 3 s it transferred 12 of 80 in six seconds.
  One that still has leases after 4 s, or whose work waits half a second, now stops asking for support, once, for 4 s.
- *Its late appends then spoilt the elections.* In several ranges some followers got them after the candidate had won its
  pre-vote, and refused it the real vote. A node that lets its leases lapse now sends no appends. That alone did not pass the
  scenario, which also needed admission control to keep the queues short.
- *Two broken links of four make nobody sick,* and yet cut two gateways off. They now [go round](detours.md), as for a dead link.

**Left open.** A CPU that is clocked down uses more CPU time for the same work, so it passes for busy. Only active peers were
probed, and only on the Live connection, [until K38](bugs/k38-some-sick-nodes-are-missed.md). A node with a full disk went on storing its
replicas' writes, [until R6](bugs/r6-followers-fill-their-disks.md).
