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

Later runs against real nodes found [a sibling](../new-error-of-a-declined-change.md) of that bug, and ruled these out.

| Suspicion | What was tried |
| --- | --- |
| A range's test, filter, total or sum differs from SQL's. | Some 5,800 statements on 30 types, with NULL, NaN, infinities, limits, scales, domains and rows older than their column, gave PostgreSQL's answers. The only differences were refusals, of types that are not supported and of a huge `pg_lsn`. |
| A discarded run leaves an answer, a notice, a setting or an EXCEPTION branch behind. | 67,000 calls of random functions, from 1 to 15 clients on five nodes, speculated and ran in groups. Replayed in PostgreSQL in the order of a counter that each raised, all gave the same results, errors, notices and settings. There were no faults. |
