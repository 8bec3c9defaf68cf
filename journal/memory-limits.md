# Keeping one statement from killing a node

**Status:** in use since d5ca4b2, and tightened in d4a772d and 5d17c0e. The code is package `sql/budget`, and the files
`sql/memory.go`, `sql/relief.go`, `exec/memory.go` and `plan/limits.go`.

**Problem, and how we knew.** An outside test sent 74 hostile statements to a node with `--memory 512MiB`, as a role
with no grants. Five took it past 3 GiB, and five more ignored `statement_timeout`. Only operators that gather rows had
been counting memory. PostgreSQL survives such statements because every allocation goes through a memory context, and a
failed `malloc` ends one backend. Go has no allocator for each session, and ends the whole process when memory runs out.

## The options

| Option | Why, or why not |
| --- | --- |
| Only watch the heap, and cancel | Go cannot say who holds the memory. A statement can also take 1 GiB a second, and the live heap is known only after a collection. |
| Count a value when it is made, and release it from a finalizer | It would be exact, but a statement would fail or not by when the collector last ran. Not built. |
| **Count where values are held, and watch the heap for what that misses** | Chosen. |

**Values.** Outside the operators that gather rows, a value lives only until its expression is evaluated again. So the
executor counts the latest value of each expression, if that is over 1 KiB. A function whose result can dwarf its
arguments reserves that first: otherwise a hundred sessions could each allocate 60 MB before any was refused. A short
result cut from a long argument is copied, since in Go a substring keeps its whole string alive.

**Sessions.** Retries and savepoints restore a session's state by copying it. Counting up and down along each of those
paths would drift, so the session adds up most of its state afresh. A prepared statement is shared between sessions, and counts
once for the node.

**Small things are free.** The first 256 KiB of a statement touch no shared counter, so a payment cannot fail because
another session has taken the pool. New prepared statements have a reserve for the same reason.

**The last line of defence** wakes ten times a second. Above a ceiling on the live heap, it stops the sessions that hold
the most or have handled the most. It never stops one below 4 MiB by both measures, nor one that is committing. The
ceiling cannot be `--memory` itself, because a transaction of a million rows is allowed, and takes several times that.

## What attacking it showed

We sent 213 attacks, each to a fresh node with `--memory 512MiB` under `prlimit --data` of 2.5 GiB, with
`statement_timeout = '2s'` in most, while another session made payments. The machine was busy, so times are rough. We also
called each built-in function that takes text, JSON, arrays or numbers with large arguments, and looked for slow ones.

| Attack | First version | Now |
| --- | --- | --- |
| The outside test's settings, wide row and doubling condition | `53200`, `53200`, and an answer at once; at most 430 MiB | the same |
| 90 nested FOREACH loops, each over 50 MB | 1,874 MiB, stopped by the last line of defence | `53200` at 392 MiB |
| 90 nested handlers that each keep a 40 MB setting | 1,665 MiB, stopped likewise | `53200` at 330 MiB |
| 100 sessions, each 200 calls deep with 240 KB at each level | 1,984 MiB, stopped likewise | `53200` at 560 MiB |
| `json_populate_recordset` of 2 million objects | 1,922 MiB, and 6.6 s | `53200` at 222 MiB |
| A `regclass` of 25 million names; ROLLUP of 2,000 keys | still running after 15 s | refused at once |

No attack killed a node or failed a payment. The slowest statement now ends 1.5 s after its timeout. Only a transaction
of a million rows with a unique index and a foreign key still reaches the last line of defence, at 2.2 GiB. Without the
cap of 2.5 GiB it is allowed.

**Wrong guesses.** We thought that a free allowance was too small to matter. It multiplies by the depth of calls and by
the number of connections, so those now get 32 KiB. We thought that `53200` should be catchable, as in PostgreSQL. But a
handler could then go on with the value that it had just been refused. Named statements are the one thing that is counted
up and down, and that did drift: the first version forgot `DISCARD ALL`.

**The cost.** `BenchmarkTransfer` in `internal/sql` went from 7.8 to 8.7 µs (the least of 40 runs, with other changes of
that hour included), and makes the same 25 allocations. A whole transfer on a lone node took 128 to 150 µs of CPU before,
and 150 to 159 after, which is within that machine's noise.

## What is left

- There are no quotas for roles. Whoever holds most of the pool [gives way](bugs/k29-one-session-holds-the-pool.md).
- Each connection may keep 100 to 200 KiB uncounted, so [their number is bounded](bugs/k17-idle-connections.md).
- The parser is C, and cannot be stopped. A cancelled statement returns at once, while the parser runs on for some seconds.
- One call of a built-in function on a value of tens of megabytes may take a second or two before it notices cancellation.
- The last line of defence does not help if `--memory` is more than the system really allows.
