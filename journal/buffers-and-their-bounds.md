# Buffers and their bounds

**Problem, and how we knew.** Three ordinary kinds of work took a node to several times its `--memory`:
[a queue for a lock](bugs/94960018/la5-waiting-payments-run-the-executor-out-of-memory.md),
[a rebuild](bugs/94960018/ra2-sender-of-snapshots-runs-out-of-memory.md) and
[a COPY with a duplicate](bugs/94960018/sa7-copies-with-duplicates-take-thrice-the-memory.md). In the first two, a buffer had
only a count for its bound, and the count had been chosen for narrow rows.

**The rule.** Whatever grows with clients, rows or ranges is charged to a budget in bytes, and can be stopped. There are
four budgets: the sessions' pool, the transactions' memory, the room for files, and the snapshots' read-ahead. The first
three are shared between roles by one function, `makeRoom`. A batch that is not charged must end at a size as well as a count.

**How the list was made.** We searched the code for constants that bound a count, and for buffered channels, and kept those
whose items can hold a row. A buffer with no constant at all would be missed by that, so we also ran statements on wide rows.

## Tried with wide rows

One node had `--memory 384MiB`, no hard limit, and a table of 700 rows of 1 MiB. Each figure is the peak of its resident
memory in one run, on a busy machine. A third above `--memory` is 512 MiB, and transactions may have 1 GiB more.

| Buffer, and its count | Statement | MiB | Outcome |
| --- | --- | --- | --- |
| The rows of a FETCH with a row limit, none | `FETCH ALL`, executed for one row | 1,125 | They were counted only once all had been gathered. **Mended:** they are counted and spill as they come. It then took 397 MiB. |
| `fillBatch`, 256 rows | CREATE MATERIALIZED VIEW | 922 | **Mended:** it also ends at 1 MiB. It then took 532 MiB, and a REFRESH 604. |
| A scan's pages; COPY's lines | a sum; COPY TO | 390; 448 | Bounded in bytes. |
| The sample of ANALYZE | ANALYZE | 363 | Within the bound. |
| A build's pages and runs | CREATE INDEX; one that includes the wide column | 409; 555 | Bounded in bytes. |
| The readers of a check | ADD FOREIGN KEY; ADD CHECK | 442; 403 | Within the bound. |
| A loop's rows | FOR over the table | 415 | They spill. |
| A sort's runs | ORDER BY | 575 | They spill. |
| A routine's result, none | RETURN QUERY | 507 | Counted, and refused with `53200`. It does not spill. |
| `rowsPerFlush`, 256 rows | a rewrite that adds a generated column | 683 | It succeeded. Its input is bounded in bytes, but a wide default multiplies that. Not mended. |
| `firstLookUps`, 1,024 rows | 690 rows through an index | 889 | Counted as the transaction's, and refused with `53200`. Not mended: see below. |
| The same, with locks | FOR UPDATE; UPDATE of all rows | 1,128; 611 | Counted as the transaction's, and refused with `53200`. |

A scan looks up 1,024 rows before it knows how wide they are, and sizes its later batches by those. A smaller first batch
would cost every query of narrow rows a trip. The cure is a width in the table's statistics, or a reply that may stop short.

`checks/run memory` takes five nodes through the three cases and a return, under `ulimit -d`. Its largest node took 438 MiB.

## Read, and not tried

| Buffer | Its count | What bounds its bytes |
| --- | --- | --- |
| The executor's shipments | 4,096 | Each has at most 128 KiB, and is charged to its session. |
| The executor's recent rows | none | They are kept for 2 s at most, and a batch has 2 MiB. A recall's rows are counted in its transaction. |
| Replies to reads that are on their way | one for each client | Nothing, until they arrive. 450 clients that read one row of 800 kB had about 100 MiB of them in a replica's outgoing queue. |
| A shard's inbox | 100,000 messages | 16 MiB once the shard has stalled. Before that, only its senders' windows. |
| A range's parked requests | 10,000 | Their gateways count them in their transactions. |
| A row's unfolded changes | 100,000 | They reserve room among the range's changed rows. |
| A snapshot's unwritten chunks, at its receiver | none | 64 MiB for each shard, which only a stalled disk reaches. |
| A backfill's contended entries | 256 | Its transaction counts the rows that it reads again. |
| Generated columns that an upgrade renews | 1,024 rows | A scan's page, of 1 MiB. |
| A feed's requests at one node | 32 | Each is answered with one page. |
| A subscription's queue | 65,536 transactions | It also stops at a weight. |
| The audit log's queue | about 11,000 entries | Each text is cut to 1,024 characters. |
| A client's pipelined messages | 4,096 | 1 MiB, and the session's account. |
