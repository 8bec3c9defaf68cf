# Repeated batches: trim the general path, and do not compile it

**Problem, and how we knew.** pgwire and SQL cost about 165 µs of a transfer and its read in an aged cluster. In a hot loop
SQL takes 24, and the floor of both is 7: four socket calls, and about 1 µs to turn parameters into keys and rows. A batch
that was compiled by hand had saved 60. The plan was to compile a repeated batch from its plans, for any schema.

**The cost is first touches, and not work.** A profile of real nodes has no peak. Every function that a batch enters costs
about the same, even one that returns at once, and so does every map and every pointer that it follows. The second statement
of a batch is nearly free. So a hot loop misleads, and `BenchmarkColdTransfer` and `BenchmarkColdBalance` in `internal/sql`
walk 64 MiB before each batch. Together they took 245 µs, where the profile of lightly loaded nodes had 224.

## Each step by itself

These are medians of the cold benchmarks in µs, in three rounds, on a busy machine. In a round all the builds ran at once on
one core. Run one after another, a single build gave anything from 71 to 172. Each row includes those above it.

| Step | Transfer | Balance | Gain in both | Allocations |
| --- | --- | --- | --- | --- |
| Before (6b1912da) | 152, 187, 191 | 83, 95, 88 | | 27 and 4 |
| The catalog's footprint is a slice, not a map (fd77e9aa) | 148, 172, 184 | 81, 93, 82 | 5% | 27 and 4 |
| No maps for the switches, `$user`, `application_name`, gates and tags (f5ba92ab) | 130, 162, 168 | 72, 81, 75 | 9% | 24 and 4 |
| No allocation for an update's batch, or for closures (2319ed95) | 125, 149, 164 | 70, 76, 74 | 4% | 18 and 3 |
| A named statement remembers its checked plan (5154cfbb) | 121, 153, 156 | 67, 77, 70 | 2% | 18 and 3 |
| A lone row is read without pages; idle steps are not entered (559cc0ca) | 123, 143, 156 | 63, 73, 67 | 3% | 18 and 2 |
| Compiled batches, in a form slightly before a532578b; removed | 111, 137, 143 | 56, 64, 59 | 9% | |

A step of 2 or 3% is no larger than the differences between rounds.

## Real nodes

These are from a quiet machine of 32 cores, whose host was not always quiet. Three clusters ran side by side, each with a core
for each of its five nodes, 100,000 accounts and 500 ranges, for 20 s. The builds took turns. Figures are µs for a transfer and
its read, from `bench ledger --cost`.

| | Before | Trimmed | Trimmed and compiled |
| --- | --- | --- | --- |
| SQL at 4,500/s, with the cores 89 to 96% busy | 152, 156, 148, 143 | 125, 132, 123 | 114, 113, 112 |
| Client protocol | 109, 111, 94, 102 | 99, 109, 107 | 98, 103, 116 |
| All stages | 1,046, 1,031, 1,060, 1,057 | 1,050, 1,022, 989 | 1,050, 1,013, 987 |
| Allocations | 278 to 282 | 257 to 262 | 257 to 262 |
| SQL with `--one-by-one --uniform` at 2,000/s | 258, 228 | 204, 206, 208 | not run |

The old build had two clusters in each round. All of its first round collapsed, while the host kept its cores waiting, and
those figures are not above: SQL took 497 and 372, and 909 one by one. "Trimmed" was the compiled build with compiling turned
off. The cores were nearly full, so the totals say little, and their difference is within the noise.

## The choice

**Trimming stays, and the compiled batch does not.** Trimming saves about 23 µs, and helps every kind of client. The compiled
batch (a532578b, removed in 87f6bcf4) saves 14 more, which is 1.3% of a transfer, and only for whole transactions of named
statements with no `statement_timeout`. It kept each batch's shape, statements and plans in a row, skipped the survey, the
look-ups and the steps, and handed over to the general path at the first statement that found the session changed. Its 230 lines
were a second copy of the order in which the rules of a statement apply, which every later rule would have had to join.
Bring it back if 14 µs come to matter more than that.

It fell short of 60 because it still ran the executor and `runPlan`, where most rules are. The batch that was compiled by hand
skipped those. To do that for any schema is to write checks, foreign keys, gates and privileges twice.

`TestARepeatedBatchIsAnsweredAsItsFirstRunWouldBe` compares a session that remembers with one that forgets, on random schemas,
while roles, policies, triggers and search paths change. It failed when a remembered plan ignored the role, the path or the catalog.

## What else was tried

- **Huge pages for the program's text,** by copying it and remapping the copy. The cold transfer took 68, 171, 168 and 84 µs,
  against 71, 166, 172 and 165, in runs one after another. We saw no gain in that noise. It was not committed.
- **One table of statements' names for the node,** in place of one for each connection. It is less code, but the client
  protocol's cost did not move. Two thirds of that are system calls.
- **`statement_timeout`** made a timer for each message, and so took a hot transfer from 13 µs to 32 or more, and from 18
  allocations to 102. A Bind now shares one with its Describe and its Execute, as in PostgreSQL, which leaves 46 (94322680).
- **A role other than admin** spends 9% of SQL's time in a hot loop on checks of its privileges. That was left.

## System calls

A batch costs one write, one read, one wake-up, and one read that finds nothing, with which Go begins each wait. Only the last
could go, and it was not tried. `RawConn.Read` forgets earlier readiness when it is called, so a wait without that read can miss
a batch. A connection could live inside one such call, but it would then miss a hang-up that came together with the last bytes.
The write is the largest part, at over twice both reads, since on loopback it also delivers the packet and wakes the client.

## What to do next

Run the batches of many connections back to back, from a loop with its own epoll. That removes the empty read and the wake-up.
It should also make most of SQL's first touches once for a turn and not once for a batch, and SQL takes about 17 µs when it is hot.
