# A test of the clients and connectors

An independent test ran fc9ab64e with PostgreSQL 15, on three busy cores. The verdicts are model-labelled. It found
[TT1](tt1-unpublishing-sends-parts.md), [TT2](tt2-sound-subscriber-is-refused.md), [TT3](tt3-undone-restart-lowers-a-sequence.md),
[TT4](tt4-deferrable-key-stops-parts.md), [TT5](tt5-lapsed-hold-ruins-a-table.md), [TT6](tt6-reconnecting-reader-hides-the-gap.md),
[TT7](tt7-truncate-in-parts-is-sent-as-deletes.md) and [TT8](tt8-subscription-changes-the-feeds-operations.md).

## What held

| Area | What was tried |
| --- | --- |
| Parts under faults | Three nodes applied 11 large transactions with truncations, under 14 faults. 13,232 reads were whole and in order. The 8,545 payments on the same rows and a subscriber were exact, and the listeners agreed. An earlier run's alarm was the checker's: its stale reads came from before the first copy. |
| Slots and snapshots | 50 slots began from snapshots, on three nodes and on five regions, beside hot rows and batch jobs. Their consumers resumed from five kinds of position, under 43 faults, of which 15 were cold starts. None missed a change or was refused. |
| A late consumer | Random loads and schema changes were read after 400 s and two restarts. All 254 comparisons agreed, and so did 919 with a live consumer. |
| Small transactions | A subscription applied 16,077 under 24 faults, and readers saw only the source's states. |
| The cut-over | The guide's commands ran once on five nodes, and the first was killed as the writers stopped. The comparison and the way back were right. |
| TO1, TO3 | 39 statements, each begun during the parts and during the undoing, with partitions, groups and foreign keys. Seven schema changes got `55006`, and one form is not supported. The rest and a subscriber agreed with PostgreSQL. Under faults, none of 812 COPYs replaced a row. A consumer that was 400 s late for a rewrite during the undoing went on, twice. |
| KB22 | Three partition keys with `ln` or `^` gave PostgreSQL's answers. There was only one C library, and no upgrade. |
| KB26 | In 20 rounds, four backups raced under `single_writer`, with one killed and one paused. All 60 that finished had their own numbers, and verified. |
| KB52 | Seven indexes raced with rewrites and a writer, and were right. Nobody looked for leftover keys. |
| TK1 | The Go and Python examples agreed on eight of nine inputs. Python reads `1_0` as 10, and Go refuses it. |
| MN5 | The counts of lapsed holds rose on other nodes, outlasted a node's death, and fell once the holds were dropped. There was no `promtool`, so the rule was only read. |
| The protocol | 842 random scripts of pipelines, portals, cursors, savepoints, COPY and NOTIFY, and 202 calls through asyncpg. Only the known `34000` and the first three leads below differed. |

JDBC, node-postgres and Debezium were not run, and pgx only through its example.

## Leads

- A `name` of 70 bytes in binary is cut short, where PostgreSQL gives `42622`.
- A deferred check that fails at a Sync comes in place of the statement's tag. PostgreSQL sends both.
- A COPY that has a duplicate and is then given up by its client gets `23505`, and `57014` in PostgreSQL.
- A table with no key is matched as text. Once the source's column went from `int` to `numeric(8,2)`, a local `numeric` silently missed updates and deletions, which PostgreSQL applied. The guide forbids such a change during a move.
- `DROP SCHEMA ... CASCADE` drops a table that is taking parts. That may end a feed's transaction as in TT1.
- No alert rule names a subscription's lapsed hold, as in TT5.
- A report that begins during the parts may lose the rows from before them, five minutes after the release. That was only read.
