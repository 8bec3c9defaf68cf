# KB25. The feed reordered a transaction's statements

Status: the order is fixed. Joined transactions and repeated ids remain. An independent test of the known issues confirmed it.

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

**What is left.** We built nothing for these. `TestTheFeedSendsACascadeInItsOrder` and the two tests of `feed/known_test.go` are expected to fail.

- A statement's deletions still come before its updates and insertions. Rows that commit in blocks have no trails, and go by key. So may a lone statement's cascade.
- Transactions of one microsecond or one group arrive as one. A position is a microsecond, and any node must be able to go on from it. The consumer
  still gets every change in order, and commits only states that the database has had.
- An id has 32 bits, and must be the same in every slot and whenever a transaction is sent again. Only the commit's time is known everywhere. A count
  for each slot would give one transaction different ids, and a count for the cluster would put all commits through one range. The commit's LSN is unique.
