# KB25. The feed reordered a transaction's statements

Status: the order is fixed. What remains is listed in [the feed's differences](../../../docs/change-feed.md#how-it-differs-from-postgresqls). An independent test of the known issues confirmed it.

**How it showed.** A transaction inserted a parent, and then a child with a lower key in the same table. The feed sent the
child first, and PostgreSQL the parent. The feed also joins transactions of one group or microsecond, and repeats
transaction ids every 73 minutes.

**Cause.** Only a transaction that overwrote a published row had [trails](../../trails.md). The changes of any other went by key.

**Fix** (`kv/txn/buffer/trail.go`). Every statement begins a step, also inside a routine or a trigger. A commit has trails if several statements have
written published keys. That holds for the members of a group, for batch jobs and beside schema changes.

**Test.** `TestTheFeedKeepsTheOrderOfStatements` in `server/node` was seen to fail without the fix.

**Cost.** On published tables, each row and unique entry of such a transaction stores a trail of a few bytes, but for those of its last step.
Such a batch job commits row by row. Every commit now waits for a new slot or publication, as the members of groups did.
With no publication, `BenchmarkTransfer` in `sql` took 32.3 to 33.8 µs, and 32.1 to 34.4 µs without the new calls in that package. The trails' cost was not measured.

**The rows of one statement** went by key too. If a step writes published keys out of their order, each trail now has its write's place, and the feed sorts by that.
That costs a few bytes for each such row and unique entry. `TestTheFeedSendsAStatementsRowsInTheirOrder` failed before.

**Cascades and upserts.** Two more orders could break a consumer that checks foreign keys after each row. A lone statement's cascade went by key, so a child's
`ON UPDATE CASCADE` could come before its parent's update. And an upsert's updates came before its insertions, so a row could refer to one that had not come.
A commit now has trails whenever its published writes are of several steps, and not only of several statements. Updates and insertions keep their written order, unless a unique value changes hands.
`TestTheFeedSendsACascadeInItsOrder` and `TestTheFeedSendsAnUpsertsInsertionsAndUpdatesInTheirOrder` failed before. A batch job that cascades in published tables now commits row by row.

We also tried the written order for deletions. An update of a key then came as an insertion before its deletion, so the row was there twice. Deletions stay first.

## Loads

We first argued that no consumer can rely on a load's order, since PostgreSQL's feed has children before their parents too. A second reader refuted that:
PostgreSQL sends a `COPY` in the order of its file under every plan, and an outbox may rely on it. A `COPY` of 3,000 rows with random keys came with 1,495 inversions.

**Fix.** If a feed may follow the table, each row that goes into a block ends with a hidden field, which has its line or its number in the statement (`catalog.LoadPlace`).
The feed sorts one commit's blocks by that in memory. It sorts a load of many commits on its node's disk, unless the pass that counts the rows has found them in order (`feed/loadorder.go`).
With too little room it reads the rows once for each part of the places. A batch job whose published keys are out of order commits row by row, with trails.
A table that is published while its blocks are being filled makes the commit conflict, and the node runs the statement again.

| Option | Verdict |
| --- | --- |
| **A hidden field in the row** | Built. Blocks, messages, ranges and backups do not change, and every reader already passes over a field of no column. |
| A trail for each row of a block | It doubles the entries in storage. And a load's trails are older than its commit, so collection could take them before the slot has read them. |
| One more index of the load, from place to row | It needs no sort, but writes every row twice on five replicas, and needs a span that is discarded later. |
| No blocks for published tables | A key takes about 400 bytes of a commit's memory in place of 120, and a load that exceeds one commit would be refused. |
| Say so, with the remedy of a transaction block | That was the first choice, and is no fix. |

**Cost.** A loaded row of a followed table is 3 to 7 bytes longer, until it is next written whole. Other tables' rows are as they were. The first load on a node after a change of the
publications or slots reads the slots once. The time of the feed's sort was not measured. A load of many commits that began before its table was published still comes by key. PostgreSQL would send none of its earlier rows.

**Tests.** Each case in `server/node/feedloads_test.go` was seen to fail without its part of the fix. Three of them passed without it at first, as their statements took other routes than we had meant.

## Why the rest is a difference

**The order within a statement.** What is still reordered is deletions, and rows that hand a unique value on.

- One statement both deletes and writes only in a `MERGE`, in a `WITH` query, or by moving a row's key or partition. PostgreSQL takes a `MERGE`'s rows in the order of its join,
  which the plan decides, and leaves the order of `WITH` queries unspecified. A moved row is a deletion and then an insertion here, as it is there for a partition.
- The rows of an `UPDATE`, a `DELETE` or an `INSERT ... SELECT` come in PostgreSQL in the order of the plan's scan, so an index scan gives the order of the keys.

**Joined transactions.** A position is a microsecond, and any node must be able to go on from it with no state but the slot. The members of a group are one commit with one timestamp,
so no reader of the database has seen a state between them either. The consumer gets every change, in order, and commits only states that the database has had.
PostgreSQL's own subscriber behaves alike for a joined transaction and for its parts.

**Repeated ids.** An id has 32 bits, and must be the same in every slot and whenever a transaction is sent again. Only the commit's time is known everywhere. A count
for each slot would give one transaction different ids, and a count for the cluster would put all commits through one range. PostgreSQL's ids come round too, after 2^32 transactions,
so a consumer cannot take them for unique. The commit's LSN is unique in both.

`feed/differences_test.go` tests the last two.
