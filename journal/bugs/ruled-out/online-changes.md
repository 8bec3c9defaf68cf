# Ruled out: online schema changes, sequences, reruns and slots

A reading of these layers found [entries without rows](../new-truncate-during-an-index-build.md) and
[a slot that moved](../new-stalled-creation-moves-a-slot.md).

The first four were tried on the SQL layer alone, with the other session's work put before each step of the change in
turn. The scripts are not kept.

| Suspicion | Why it does not hold |
| --- | --- |
| Another change, between two steps of a build or a check, leaves a wrong index or a broken constraint. | Eight changes met 32 others: rewrites, new types, renames, `ATTACH PARTITION`, `TRUNCATE` and writes. Only an index on a function that was falsely declared IMMUTABLE went stale, as it would in PostgreSQL. |
| Two sessions at one build undo each other, also in a group or a published table. | The second finished, dropped, rebuilt or truncated it. The entries matched the rows each time. |
| A statement that moves a row twice leaves a stray entry in a unique index that is being built. | Cascades and triggers left one entry. |
| A later step trusts a name or rows that have changed hands. | Thirteen statements, among them `VALIDATE CONSTRAINT`, `SET NOT NULL`, `REINDEX`, `REFRESH`, a rewrite and `ATTACH PARTITION`, met twelve ways to delete, truncate, rename, or drop and make anew. In 3,948 runs, 1,758 with the other's work done in between, every index matched its rows and every valid constraint held. |

The rest were settled by reading.

| Suspicion | Why it does not hold |
| --- | --- |
| A build's commit misses the deletion of an entry that was never there. | That deletion is stored as a version, and a build's reads are validated by timestamp. |
| A migration that has lost its turn commits, though its pending elements are gone. | Its commit checks the catalog's counters, which their removal changes. |
| A reservation whose outcome is unknown gives values back that were handed out. | Values go back only if the position is the very version that this node wrote. |
| A block from before a `setval` is used after it. | Blocks are dropped before the lease lets any caller past that change. |
| The sweep of idempotency keys deletes one that was used anew since its scan. | The transaction that deletes reads each key's age again. |
| A table's restore fills or renames another run's table. | Each run has a random name of its own. |
| A rerun creates, advances or drops a slot twice. | Each of those makes the run final first. |
| A stalled archiver begins an archive again under another. | The other reads on from its own position. If that history is gone, it takes a backup. |
| A feed that retries a page sends a transaction twice in one stream. | Its position moves with each tick, and an error amid a transaction ends the stream. |

## Open transactions and the catalog

A reading of pins, footprints, the caches of plans and pending elements found
[expressions that other writers misread](../new-writers-misread-a-migrations-expression.md).

On one node of the SQL layer, 15 writes then met 27 changes in five interleavings each: triggers, foreign keys, domains,
partitions, views, overloads, a schema that hides a table, indexes and `TRUNCATE`. Where both committed, the rows and
the answer were those of a serial run, and the indexes always matched. Policies, publications and sequences were not
among them. The script is not kept.

## Migrations of several statements

A reading found [a deferrable unique constraint over duplicates](../new-deferrable-unique-over-duplicates.md).

On the SQL layer alone, about 6,100 random schedules ran migrations beside three other sessions. In a quarter of them one
of those migrated too. The migrations drew from 47 changes, with savepoints and writes of their own: foreign keys,
`SET NOT NULL`, unique constraints, domains, new and generated columns, partitions, `TRUNCATE` and renames. In 3,620,
writes also came between the steps of a statement. The indexes always matched, and the answers and rows were those of
a serial run in the order of the commits. Twelve differed first at a transaction that had changed nothing, and belonged
earlier; their later steps were not compared. These runs did not meet the bug above. Identity columns were not among
the changes. The script is not kept.
