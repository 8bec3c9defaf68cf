# Go's garbage collector needs a spare core

Status: a record of measurements. Nothing was changed. The losing design is in 2f40946.
[A later trace](the-beat.md) found that the write barrier costs as much again, and [slabs](fewer-objects.md) halved the marking.

**Problem, and how we knew.** On 25 machines, a loss of us-east missed the target for "normal" because of one second in
which one gateway stalled for about 200 ms. On five nodes with 60,000 ranges, p99 near the peak was 164 to 172 ms in
most seconds, and 400 to 1,500 ms about every twelve seconds.

All runs were on five machines of four virtual cores, of which network tunnels use about one. Each is one run, and the
machines differed between groups of rows. The evidence is Go's execution trace (`/debug/pprof/trace`), searched for
goroutines that waited over 30 ms.

| Commit | Ranges | Rate | Mark phase, ms | Longest wait for a processor, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 710a64f | 12,000 | 5,000 | 22 to 126 | 25 | 157 |
| 710a64f | 60,000 | 8,500 | 121 to 540 | 375 | 544 |
| the same, with late pauses ended | 60,000 | 8,500 | 215 to 553 | 522 | 449 |
| the same, on other machines | 60,000 | 8,000 | not traced | | 1,063 |
| the same, with `GOMAXPROCS=5` | 60,000 | 8,000 | not traced | | 469 |
| 2afbf2a, on other machines | 60,000 | 8,000 | 190 to 262 | 29 | 160 |

**The cause.** With 60,000 replicas a node has 300 MB and 1.4 million live objects. Marking them is under 2% of its
CPU, but Go gives that work one processor of four for as long as it takes. A node that has a core to spare shows nothing.
One that has not builds a queue for 400 ms. So the peak with a p99 of 200 ms is about one core below the node's capacity.
The mark phase shrinks with a node's replicas, and at Tallyway's size a node has 2,000.

**Wrong guesses.**

- We first blamed flushes and compactions, because a node's CPU rose in those seconds. No trace shows a long system
  call, or a wait for the store.
- One trace showed two links asleep for 80 ms in a pause of 2 ms, during a mark phase. Go keeps each timer on one
  processor, so we had the tasks that bring work end an overdue pause. The stalls stayed, and we removed it.
- One more processor than cores was meant to let other processors take the collector's queue. The stalls stayed. The
  first of that pair of runs began with a backlog, so the two figures do not show a gain.

**Not tried.** Staggering the nodes' collections would hide a follower's behind the quorum, but not a gateway's or a
leaseholder's, and so would spoil more seconds. Fewer objects for each replica would help in proportion.
