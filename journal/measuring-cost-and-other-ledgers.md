# Measuring a transfer's cost, and other ledgers

**The problem.** A transfer's profile is flat: nine tenths of it take 790 functions. The first table by stage came from
`perf` and rules on single functions, and after one move of packages some of those named nothing. The benchmark also had one
schema, which is our best case. All figures below are single runs on eight shared cores.

## Stages

| Option | What decided |
| --- | --- |
| `perf`, with the kernel's stacks | It counts every system call, but needs a tool and privileges. |
| Labels in the nodes' profiles | They are exact, but older builds have none, and they would cost the path that is measured. |
| **Go's profiles; the innermost frame that a stage's packages own** | It left 0.2% unassigned on today's build, and 1.9% on 85308f66 as it collapsed, mostly accepting connections, which now has a rule. |

The choice costs us the count of `futex`, `epoll` and `nanosleep` calls. `/proc` gives reads, writes and threads'
wake-ups: 9.7, 7.0 and 7.1 for a transfer at 3,000/s, with 383 allocations and 1,168 µs.

The first run collapsed at 4,000/s, with the nodes using only 66% of their cores. Other programs had 22% of them. So the
report gives that share too.

## A bound on allocations

The simulator is exact, but has no pgwire, sockets or SQL. Real nodes also allocate while idle, about 42,000 times a
second for five, so a plain count would depend on the machine's speed. The test sends 1,500 transfers, subtracts an idle
period of the same length, and takes the least of up to twenty rounds. On eight cores twenty rounds gave 274 to 305. With
the whole cluster on one core, two gave 310 and 296. The bound is 310.

## Other ledgers

A benchmark of its own for each, like `bench pgledger`, would have had no search for the peak, no losses and a weaker
check. So they are schemas of the one ledger. The ORM's has no idempotency key. To settle a transfer in doubt, the client
inserts a void one under the same unique reference.

The standard client gives up on a node after 1 s. An ORM's transfer can wait longer than that for a lock, and would lose
its place each time, so its clients wait 30 s.

| | PostgreSQL | 85308f66 |
| --- | --- | --- |
| The ORM ledger: median and p99, ms | 408 and 1,182, at 100/s | 1,051 and 2,720, at 40/s on 20,000 accounts |
| Its look-up of the fee: median, ms | 41 | 132 |
| The queue: jobs a second | 149 | 77 |
| The queue: those of the slowest region | 8 | 0, in four regions |
