# Checking the new data path from outside

Status: done. This entry covers the commits from 9a36dc1e on. Their reader wrote none of them.

**Problem.** Most of a commit's path was rewritten in one day: a cache of rows and filters, a short path for Raft with late
apply, an arena and ingested files, pooled calls and buffers at the gateway, remembered plans, classes of work and queued
elections. The simulator has one thread, so it cannot see a race, and most of this work reuses memory.

**Method.** Each commit was read, most before they landed. Three kinds of run were added to the usual ones.

- Nodes built with `-race`, under the ledger's checker.
- A *strict* build, with three lines changed. It compares every answer of the cache with the store's, builds filters at once and
  not after 15 s, and allows a retention of 10 s. Otherwise a short run with faults builds few filters, and collects nothing.
- A *model* load. Twelve clients each own every twelfth key of one table, and know exactly what their rows hold. They insert,
  repeat keys, delete, add decimals of mixed scales under a CHECK, scan both ways, load in bulk and truncate, all under
  idempotency keys. Meanwhile five nodes of 128 MiB split, merge, move, pause, die and are emptied. Every answer is compared.

## What is promised, and what checks it

The IDs are those of [the list of promises](promises.md).

| Promise | Checked by |
| --- | --- |
| An acknowledged commit is kept (B1), also with two old or empty disks (D58) | `verify`, `ledger`, `power-loss` |
| Transactions are strictly serializable (B2, D4 to D15, D20), also after a pause or with a wrong clock (B7, D57) | `verify`, `ledger` |
| Writes resume within 10 s of a region's loss (B3), and within 20 s of a total outage (D60) | `verify` with losses of regions; `ledger` |
| A minority does not serve, and stale reads keep their bound (B4, D17) | `verify`, `ledger` |
| Unknown outcomes are reported, and a key commits once (B5, D1 to D3) | `verify`, `ledger`; the model |
| No error or hang without a fault (D16) | `ledger calm` |
| Schema changes, locks, sequences, the feed, notifications and reads of the past (D23 to D40, D45, D46, D54, D55) | `ledger`, `verify` |
| No node exits or diverges, and the cluster settles (D56, D61 to D63, D67) | `verify`, `ledger` |
| Backups, the archive, sick and full disks, and revocations (D47, D51, D52, D64, D65, D82) | the ledger under an operator, before the last commits |
| The changelog's fixes of wrong answers in the feed, backups, founding, stopped clocks, locks, settings and stored expressions | their 35 reproductions |
| New: the cache and its filters answer as the store would | the strict build; every `23505` in `ledger` and the model |
| New: a crash leaves a prefix of the arena's batches, and padding ends a log | `power-loss`, also encrypted; `verify`'s torn log and flipped bits |
| New: a follower that applies late serves no older read, and feeds miss nothing | stale reads and the feed in `ledger` and `verify`; `power-loss` reads through every follower |
| New: reused calls, buffers, key states and plans show nothing of their last user | `ledger` with `-race`; its schema changes and revocations |
| New: queued elections, dead followers in the gossip, and probation | the times of recovery and the settling in `verify` and `ledger` |
| New: a folder of 85308f66 opens whole, after a kill | the model, which begins on that build |

These were **not checked** here: failover and catching up at scale (B6, B8), so that no election ever had to queue; the shares of
the classes of work; unsafe recovery (D70); `checks/run promises` and the clauses, which have the other IDs. No recorded load
yet has subscriptions or distributed scans.

## What was found

No run lost data or gave a wrong answer.

1. **The cluster did not settle.** A node's probation doubled up to ten minutes, and every fault of a test was a relapse. Reading
   the commit predicted it, and `verify` then failed after six rounds. [It is now at most 20 s](bugs/new-flapping-node-keeps-losing-leases.md).
2. **A read by key was charged for its transaction's own row.** The short path left out one condition of the general one. A join
   over a new row of 30 MiB failed with `53200` on a node of 256 MiB, where it used to fit.
   `TestARowThatIsReadByKeyIsCountedOnce` fails without the fix.
3. **Locks waited 10 s and failed with `57P03`, with no fault near.** This was in a draft of the gateway, which never landed.
   Each of its eight tables numbered its own requests, and a leaseholder turns away a lock whose id is below one that it has
   forgotten (`participant/latecopy.go`). The draft's reader missed that. The version that landed has one counter.
   The first guess was the overloaded machine. The record could not say more, so it now keeps the detail of a `57P03`.

## Attacks that found nothing

| On | What was tried, by reading unless it says otherwise |
| --- | --- |
| The cache | A split, a merge or a discard between `Put` and `Get`; a key in both generations; a collected deletion; a filter that is open at its ends; a new half whose shard has an old iterator. The strict build ran. |
| The arena | A view that changes between the files and the layers; a snapshot across a flush; a value kept after its arena is unmapped; a clear across two files; a staged file after a crash; an ingestion that fails on a full disk; encrypted files that are renamed. |
| The padded log | Zeros that give away a key stream; padding over records; whether `verify` still tears the true end of a log. |
| Late apply | Every reader of a follower's rows or records; an election or a change of members with entries left; the count of followers that are ahead. |
| The gateway | Each handler that might keep a freed reply; a footprint that outlasts its call; one signal for a client's transactions; a retired slot of the flat directory. |
| The lock table | A key state that is freed while a preload, a turn or a record points to it; sums of mixed scales and signs, which the model ran. |
| SQL | A remembered plan after a change of role, path or schema; a reused batch whose deltas the transaction keeps; the short scan beside the general one. |
| `backup/overlap.go` | Three segments that overlap; a deletion beside an empty row; a cold segment. |
| `Pin.SplitEdit` | A schema change inside a trigger of TRUNCATE would overwrite the edit's start. On a node it is refused with `0A000`. |
| `builtin/newer.go` | On a node, a user's `xid8` and `pg_current_xact_id()` were made after a view, a default, a CHECK and a function that use the built-in ones. All kept their meaning. |
| `kv.ConfirmedSnapshot` | Its four callers, and the order of confirming and raising the snapshot. |

One doubt came of reading alone. A node dropped a returned follower from its gossip as it published that the follower was behind,
and the two travel apart, so a reader could take the follower for current in between. fc7570f9 closes that gap.

## Two changed tests

- **0855415e** takes the limit of collection from the nodes' own clocks too. That is right, as no node collects above its own
  past less the retention. "State is written before its rows" is still caught, by 189 of 200 seeds.
- **c5242385** raises a `lock_timeout` from 1 ms to 500 ms. That is right too. The three writes that must wait still have to end
  in `55P03`, and nothing in those tests ever releases them.

## Runs before the last commit

The machine's 32 cores had a load average of 70 to 290, so no time here means much.

| Run | Build | Seed | Result |
| --- | --- | --- | --- |
| `power-loss` | 7e97baa0 | 7101 | passed, 47,721 transfers |
| `ledger groups` | 7e97baa0 | 7102 | passed, 50,923 transactions, 29 hung |
| The model, from 85308f66 with a kill, encrypted | 2319ed95 | 7201 | passed, 37,000 answers |
| The ledger with `-race`, 4 minutes | drafts | 7301 | **failed** D16 once (finding 3); no race |
| The same with emptied and stuttering nodes, to get the detail | drafts | 7302 | passed, but 95 payments got `57P03` (finding 3); no race |
| The ledger with emptied nodes, to compare | 9a36dc1e and 12c8670d | 7303 | both passed, with no `57P03` |
| The model, strict | ef53df15 and drafts | 7202 | passed, 75,000 answers |
| `verify`, mixed | e3ece26e | 7401 | **failed**: the cluster did not settle (finding 1) |
| The ledger with all faults, 10 minutes | e3ece26e | 7402 | passed, 62,279 transactions; one settling took 44 s (finding 1) |
| `power-loss --encrypted` | e3ece26e | 7403 | passed, 44,761 transfers |
| The ledger under an operator | 12c8670d | 7501 | did not start, as it was given an old rig |
| The 35 reproductions | ebb4cc01 | | all passed |
| The ledger with `-race`, strict, 5 minutes | 94322680 and drafts | 7304 | passed; no race |
| The model with `-race`, strict, from 85308f66 | 94322680 and drafts | 7203 | **no verdict**: 19,000 answers were right and there was no race, but the last twelve scans kept passing their 30 s, and it was stopped |
| Whole scans of 300,000 rows on one node, because of that | 9a36dc1e and ebb4cc01 | | the same CPU within 8%, either way |
| `verify --with all`, mixed, 7 minutes | ebb4cc01 | 7402 | passed, 16 rounds; a region's loss took up to 4.5 s |
| The ledger under an operator, with full, slow and frozen disks, 7 minutes | ebb4cc01 | 7501 | passed, 46,517 transactions, with its restores |
| The model, strict, from 85308f66 with a kill, encrypted | 2da4cd65 and drafts | 7205 | passed, 46,000 answers |

## The check of fc7570f9

That is the last commit that changed the program. These nine ran side by side, once each, with a load average of up to 232.
All passed. The minutes are those in which faults began. `ledger all` had 11 in place of its 12, and still played all 23 faults.

| Run | Seed | Minutes | What it covered | Longest wait for writes after a region's loss |
| --- | --- | --- | --- | --- |
| `ledger all` | 8801 | 11 | 68,172 transactions, of which 4 hung near a fault | 4.5 s |
| `ledger moving` | 8802 | 8 | 64,671 transactions, 14 faults | 3.3 s |
| `ledger groups` | 8803 | 8 | 57,521 transactions, 13 faults | 3.1 s |
| `ledger adds` | 8804 | 4 | 46,280 transactions, 7 faults | 1.6 s |
| `ledger calm` | 8805 | 2 | 13,478 transactions | |
| `power-loss` | 8806 | 4 | 7 rounds, 48,035 acknowledged transfers | |
| `verify`, mixed | 8807 | 10 | 25 rounds, 20,137 committed writes | 6.1 s, of a node or a region |
| `verify`, with regions killed, cut off and paused | 8808 | 8 | 19 rounds, 16,454 committed writes | 5.4 s |
| The reproductions of wrong answers | | 4 | 35 of 35 | |

The five ledgers skip D47, D51, D52, D64, D65, D69 and D82. The run under an operator, on ebb4cc01, had backups, revocations and
failing disks, and no decommission. Old versions are collected only after five minutes, so only the longer runs reach that.
