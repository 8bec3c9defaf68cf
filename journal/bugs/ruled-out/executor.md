# How the executor reads and adds: suspicions that were ruled out

These were settled by a short reading of `sql/exec`, `sql/plan/commute.go` and `kv/txn/scan.go`, and not by new tests.
The same reading found [one bug](../new-decline-for-a-column-that-the-row-lacks.md).

| Suspicion | Why it does not hold |
| --- | --- |
| An addition commutes although something depends on its column. | A trigger, an index, a foreign key, a generated column or a policy withdraws it. A CHECK becomes a test, or withdraws it. |
| A NULL or a NaN declines an addition, and SQL decides by another column. | A row that does not suit a change is locked. |
| A wrong memory of pinned columns decides an answer. | The statement tries again with the right ones, and then locks the row. |
| A statement that reads a partitioned table sees its own addition to a partition. | Each partition's scan counts as a read of that partition. This was also tried. |
| A filter, or a read of some columns, misses the default of an added column. | Such a column is never pushed down, and its row is read whole. |
| Partitions share the rows that were read ahead for one of them. | Each has its own cache. |
| A child is inserted while its parent is deleted. | The child's commit checks that the key exists, and the parent's validates its search for children. |
| `SKIP LOCKED` returns a row that it has read outside the transaction. | It compares that row with the one that its lock shows. |
| A limited, reversed or filtered scan validates too little. | It notes the whole span up to its last row, from either end, with the rows that a range has dropped. |
