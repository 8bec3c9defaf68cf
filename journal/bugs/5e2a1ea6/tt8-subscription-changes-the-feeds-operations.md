# TT8. The feed of a subscribed table has other operations than the source made

Status: open. Found by an independent test of the clients and connectors. 5e2a1ea6 has it too.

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
