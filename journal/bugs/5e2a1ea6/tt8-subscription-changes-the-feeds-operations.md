# TT8. The feed of a subscribed table has other operations than the source made

Status: fixed. Found by an independent test of the clients and connectors. 5e2a1ea6 has it too.

**Promise.** A subscription applies each change exactly once. A feed has every change, so an outbox can insert a row and delete it at once.

**How it shows.** A node subscribes to PostgreSQL. A second PostgreSQL follows the node with `publish = 'insert, update'`. There is no fault, and each table has one row or none.

| The source | The second PostgreSQL |
| --- | --- |
| inserts a row and deletes it, in one transaction | never gets the row |
| updates a table with no key and `REPLICA IDENTITY FULL` | has both the old row and the new one |
| updates `x` in `(id int PRIMARY KEY, x int, number int GENERATED ALWAYS AS IDENTITY)` | stops at a duplicate key |

That was so in two runs of two. All three are right with PostgreSQL in the node's place.

**Cause (read).** `sql/subscription/merge.go` applies only each row's net change, also across the transactions of one batch.
`rewriteByValue` and `rewriteByKey` in `write.go` apply an update as a deletion and an insertion.

The merging also loses a deletion in a table with no key, which was seen once. The source changed a row that the node lacked into the twin of another, and
then deleted one of the twins. PostgreSQL's subscriber ended with no row, and the node with one.

**Fix.** In a table that a feed may send, a row's later changes go into later rounds of statements. So the first round takes all the locks, in one trip, and the rest need none.
A subscription's session may now set an identity column, and may name a row by its key. So it changes just one of several equal rows, with a plain UPDATE or DELETE.
Rows that swap unique values are still deleted and inserted, but within one step of the commit, which a feed sends as updates.

**Test.** `TestTheFeedOfASubscribedTableHasEveryChangeAsItWasMade` logs each change of a random workload at both ends, and fails without the fix.

**Cost.** A published table needs a statement for each change of its busiest row. A table with no key is scanned twice. Neither was measured.

**A regression.** With this fix, the careful retry of a single row was an UPDATE too. That cannot move a row between the partitions of a table that a foreign key refers to,
so the subscription stopped with `0A000`. The retry now deletes and inserts in a partitioned table again. `TestARowMovesBetweenPartitionsThatAForeignKeyRefersTo` tests it.

**What is left.** Changes of different rows may still come in another order, inside one transaction of the feed. The twin above is still lost in a table that no feed
sends. That takes a copy which already lacks a row of its source.
