# Checking hot balances from outside

Status: in use. This entry dates from 5a84469.

**Problem.** Appends to lists show a checker the order of all writes, but they take exclusive locks. The ledger's
`balance = balance + $1` takes another path, on which additions run side by side, and a balance does not say which
of them it holds. A constant total would miss an account that was overdrawn for a moment, or a needless decline.

**The choice.** Accounts live in books that are retired after about 80 payments, and every attempt inserts its own row,
so the final reading says which ambiguous attempts committed. Then each account is searched for an order, within real
time, that explains every debit, decline and balance read. Additions commute, so the set of events placed is the whole state.
We did not build the alternative, bounds from what was acknowledged and begun: it passes two reads, 3 and 4, of an empty
account that is being paid 3 and 4.

| Search, on one record of 11 minutes and 90,140 transactions | Accounts undecided, of 990 | Whole check, on a busy machine |
| --- | --- | --- |
| A read that fits goes at once; no set is tried twice | 4 | 16 s |
| Also, of equal amounts only the first to end is tried | 2 | 11 s |

**How we know that it can fail.** The same clients, for 10 s each against PostgreSQL, with a trigger for the keys:

| Database | Found |
| --- | --- |
| SERIALIZABLE | nothing, in 10,814 transactions |
| REPEATABLE READ | 8 cycles, the shortest a write skew |
| READ COMMITTED | a lost write, 14 cycles, 20 books that did not add up |
| Regionfast, `old-disk`, with the stamp page kept inside the data folder so that it is fooled | 28 reads with lost writes, 2 keys that committed twice, and more |

**What failed, and wrong guesses.**
- The first run blamed the database for stale reads that found no accounts. They were from before the book was opened,
  and within their bound. The record now holds each opening, and only such a read may find nothing.
- With 15 lists in use, appends mostly waited for each other (a median of 1.3 to 1.6 s for whole transactions). With 40 it is 0.55 s.
- Any exit of a node with a damaged file counted as refusing it, which would have hidden an unrelated crash. Its log must now blame the disk.

## A second check: the schema, errors, running balances and sick nodes

**Problem.** The checks above, and the black-box checker of `checks/promises`, use plain rows. The catalog's lease,
speculation, group commit, proxies, sick nodes, the change feed and NOTIFY all came later. So a new checker was written
from the documents alone, and it talks to the nodes only as a client or an operator does. It is not in this repository.

**The choice.** Every account carries a version and the id of its last writer, and every attempt inserts its own
entries. Every schema object has a version too, which the migration that changes it records in a table. So the final
reading gives the exact order of each object's writes, and no search is needed. All answers then go into one graph,
those of failed transactions too. It must have no cycle, and must agree with real time. We kept the version out of the
entries' primary key, because the database would otherwise turn a lost update into a harmless `23505`.

The faults are kills of one node, of two regions and of all nodes; SIGTERM; pauses of 0.3 to 20 s; cuts of one or two
regions, one-way cuts, bridges, a cut of 40 s and the loss of every majority; an empty disk and an old one; and steps of
the wall clock. Leases move, and ranges split and merge, throughout.

### What the documents promise, and how each promise is checked

| Promise | Where | Check |
| --- | --- | --- |
| An acknowledged commit is never lost | README, 1 | Both entries of each acknowledged payment are there at the end, as is each row that went into a table which was then swapped, rewritten or detached. |
| Strict serializability, and fresh reads | README, 2 | Each account's chain of balances has no gap or fork, and the graph holds. Payments are sent in 18 forms: functions, triggers, batches, CTEs, upserts, MERGE, savepoints and one statement at a time. |
| Writes resume within 10 s of a region's loss | README, 3 | The black-box checker's five timed scenarios. |
| Without a majority there is no wrong answer, and a stale read keeps its bound | README, 4 | Clients stay on nodes that are cut off. Stale reads join the graph with an earlier start, and their totals are constant. |
| Only `40003` or a lost connection hides a commit, and a key commits once | README, 5 | Retries go through other nodes, race the original, or come late with an overdraft. An answer other than `23505` must fit before the key's commit. |
| A transaction sees the whole schema as of its timestamp | sql.md | 21 kinds of change race their users: views, functions, overloads, hidden names, swapped and rewritten tables, defaults, columns, triggers, checks, domains, enums, sequences, TRUNCATE, `pg_class`, three kinds of privilege, materialized views and partitions. |
| An index or a constraint that is built online is true | sql.md | Writers try to break it meanwhile. Whenever the catalog calls it valid, no row breaks it, and an index agrees with its table. |
| A permanent error is one that some serial order gives | sql.md | Twelve kinds of transaction look before they act, so any `23514`, `23505`, `23503` or RAISE is wrong, also if a block catches it. A decline must name balances that the chain has. |
| Of two holders of an advisory lock, only one commits | sql.md | The periods for which committed transactions held a lock do not overlap. |
| A member of a group that fails, loops or is cancelled harms only itself | sql.md | Such members run beside the others. With no fault, nobody may get `40003` or `57P03`. |
| `53000` means not committed | operations.md | 3,000 clients overload ten nodes during faults. A counter in one such run showed over 61,000 requests sent by proxy. |
| The feed has whole transactions, in order, and misses none | change-feed.md | A consumer keeps changing nodes, and relies on its slot. After each transaction its copy is a state that the chains have. |
| Notifications arrive once each, in order, and none is silently lost | sql.md | A listener on every node. |
| A sick node loses its leases within 10 s, and is shown as sick | operations.md | A full disk, syncs of 0.3 s and 1.8 s, a process that runs for 5 ms in 200, and a link that drops packets over 1,400 bytes, one way or both. |

Backups, the archive, encryption, the audit log, upgrades, `recover`, and power loss are outside this check. Row
security is refused with `0A000`, so there was nothing to check.

**How we know that it can fail.** On eb4638d it finds 65 impossible errors, two pairs of holders of one advisory lock, a
repeated sequence number, and transactions that saw half of a migration. It also finds each of 26 kinds of corruption
that it makes in good records, such as a lost entry, a balance that is off by one, or two transactions swapped in the feed.

### What it found

No run lost a commit, or showed a wrong row. Four faults were found, and [bugs.md](bugs.md) has each.

| Fault | How it showed | Mended in |
| --- | --- | --- |
| A shared plan kept the context of a session that had ended | one `57014` in 3,455 transactions | 710a64f |
| A member that notified and then failed made its session panic | `40003` with no fault; and schema changes waited 45 s and failed, as the panic had left the catalog held | dfc645e, found in review at the same time |
| One full disk refused a payment before its leases had moved | one `53100` in 15,874 transactions | 896cfa5 |
| A range was `healthy` before its followers knew its new voters | two lost disks stalled a cluster that had just grown, in 4 of 46 runs; in none of 56 afterwards | 4a483d0 |

The first and the third showed only once. They were noticed because the checker lists the errors that each transaction
may get, and fails on any other. The second was nearly missed, since `40003` is always allowed under faults and the run
passed. We saw it in the counts, and then added the run with no faults and a search of the logs for panics.

**Where the checker was wrong.** It took a stale read of a small truncated table for an old schema, but such a TRUNCATE
only deletes rows. It compared a privilege, of which it knows only whether the version is odd, with a whole version.
And it expected each row once in a transaction of the feed. Transactions that commit in the same microsecond arrive as
one, and each brings its own image of the row, in the right order. The checker now tests every such image.

### Results

All runs were on one shared machine of 32 cores. During those on f558196 its host took over a third of the CPU time, and
the load average was between 140 and 890.

| Check | Commit | Result |
| --- | --- | --- |
| This checker: 13 runs, 278,000 attempts; all six kinds of sick node | f558196 | Every promise kept. A sick node's leases had gone after 1.3 to 6.9 s. |
| The same on new seeds: 10 runs, 563,000 attempts; four kinds of sick node | bab695d | Every promise kept. Leases had gone after 0.8 to 5.3 s. |
| The [first outside test's](outside-test-faults.md) reproductions, and 20 more hostile statements | f558196 | All hold. Two of its 14 SQL cases are refused with `0A000`. Its nested EXISTS now takes 0.4 s. |
| Two disks lost just after growing | f558196, bab695d | 21 runs of 22 passed. In the other, the script started a node before the killed one had freed its port. It now waits. |
| The black-box checker, 16 scenarios, seed 9101 | 8afafcf | 16 passed. |
| The black-box checker, 16 scenarios, seeds 9201 to 9203 | f558196 | **36 passed, 3 failed, and 9 were not finished.** |

In `wipe-disk`, seeds 9201 and 9203, the cluster did not settle within five minutes of a wipe, and 227 and 529 ranges
were still not healthy. In `cut-region`, seed 9202, a CREATE TABLE of the set-up got `40003`. All three came while we ran
twelve clusters of 15 nodes at once, and the wiped clusters committed only 100 to 320 transactions a second. So we blame
the lack of CPU, but have not shown that. No verdict on durability, serializability or errors failed in those runs.

Not finished were `kill-nodes` on all three seeds, `region-returns` and `cut-leaseholder-with-skew` on two each, and
`cut-region` and `rollback-disk` on one each. The passes of `cut-region` and `region-returns` on seed 9201 were second
tries, after a limit on the machine's time had cut the first ones short.

**Seen, and left.** The hot account once committed nothing for 12 s, while nodes failed under overload. Lock tables still
have no bound on their memory for a whole node.

**Afterwards, at bab695d.** All 16 scenarios ran on seeds 9301 to 9303, each on a machine of four cores, and 47 passed.
The other, `clock-steps` on 9303, took 132 s to settle before its first fault, on a machine whose host took much of its
CPU. It had not ended when that machine was given back, and it passed on another. To test our explanation of `wipe-disk`,
we ran seeds 9201 and 9203 with 16 cores to themselves. Both settled within 35 s. In the failed run of 9201, p99 had been
17 s before any fault. So the cause was a lack of CPU, but it shows that catching up does not finish on a cluster that
cannot carry its load.
