# The leads on loads, locks, queries and clients

The independent tests of 5e2a1ea6, and those of its fixes, named places where the same mistake might be, and leads that they had no time for. This page says what came of each
that could be lost data or a wrong answer, and of most others. The verdicts are model-labelled.

"Compared" means that the statements ran once each on one real node and on PostgreSQL 15, and mostly on 5e2a1ea6 too. "Its page" means that the lead was settled with its bug's fix, and was not run again here.
The nodes were built at fc9ab64e, or at that commit with the fixes below. Rows that say "later" ran at deb84b4e, or at a6fd925e for the cut links and the scripts.

| The lead | How it was tried | What came of it |
| --- | --- | --- |
| **Loads** | | |
| A load's node is paused for minutes. A replaced load, and `recover`, skip the same check. | Its page | Fixed with [LD1](bugs/5e2a1ea6/ld1-discarded-load-reads-as-empty.md). |
| A COPY whose group dissolves keeps the old rows. | Its page | It was real, and is fixed with [BL13](bugs/5e2a1ea6/bl13-failed-insert-leaves-rows.md). |
| A rewrite into a group shows its rows after a rollback. | Its page, by reading | It begins its load where [LD7](bugs/5e2a1ea6/ld7-undone-load-shows-later.md) was fixed. |
| Other changes of the catalog fire deferred checks early. | Its page | Fixed with [BL1](bugs/5e2a1ea6/bl1-deferred-checks-run-early.md). |
| ALTER TABLE fires its own table's deferred trigger early. | Compared | It does, as the manual says. PostgreSQL refuses the statement. |
| A new primary key, `place_with` and a large index check old rows again. | Its page | Fixed with [BL4](bugs/5e2a1ea6/bl4-load-checks-old-rows.md). |
| A CHECK or a USING reads no idempotency key. | Its page | Fixed with [LD3](bugs/5e2a1ea6/ld3-large-copy-has-no-key.md). |
| An online change undoes SET, SET ROLE or LISTEN. | Its page | Fixed with [F7](bugs/5e2a1ea6/f7-statement-counts-as-lone.md). |
| A parameter's domain writes before a large INSERT. | One node | It gets `23505`, as it should. |
| A Bind prolongs a lent lock. | One node, later. A Bind whose domain's check sleeps for 5 s came after the call, came before it, or was the call's own. | No payment waited over 0.04 s. With a Bind after it, the job got `40001`, which is the cost of [F9](bugs/5e2a1ea6/f9-execute-prolongs-a-lent-lock.md). |
| TRUNCATE, indexes, rewrites and partitions leave rows behind. | Its page | Fixed with [RV1](bugs/5e2a1ea6/rv1-dropped-rows-stay.md). |
| A load's wait is outside the search for deadlocks. | One node, with an advisory lock | One side gets `40P01`. |
| A large CREATE TABLE AS loses its ORDER BY. | Compared | It agrees. |
| `truncatesNothing` finds its table empty at another time. | Four schedules were compared. On three nodes, 5,418 transactions raced an inserter and deleter. | None saw a row. The snapshot moves up before the table is read again, and the commit relies on it. 4,279 got `40001`. |
| A load, an index and a rewrite lose a split and a home. | One node | Only the rewrite does, as the manual says. |
| The feed sends a load that is then attached, refills a child of a newly published table, or sends a table that left its publication. | One node, with PostgreSQL as the subscriber | It sent no row in any of the three. |
| COPY refuses an omitted column of a NOT NULL domain. | One node | It still gives `23502`. PostgreSQL 15 stores a NULL that its domain forbids, so we left it. |
| `place_with` fails beside a deferred duplicate. | One node | It still gives `23505`, and loses nothing. |
| An index or a CHECK that gave `40003` is finished under the next holder's advisory lock. | Three nodes, later. Five builders were paused, and another session took each one's lock. | Yes, it is finished then, as the manual says of a change whose node is lost. The next holder saw it as not valid, and 4 to 11 s later it was valid and refused a bad row. `CREATE INDEX IF NOT EXISTS` waited for that. One that the next holder dropped stayed away. |
| A load beside a full disk. | One node, later. Another program filled the disk at five points of a COPY of 60,000 rows, twice with a kill afterwards. | Each got `53100`, and left no row in the table or its index. The next COPY had all its rows, also after a kill. |
| **Sequences** | | |
| A `setval` that moves forward does not stop a lost run's values. | Its page | Fixed with [L1](bugs/5e2a1ea6/l1-id-twice-after-setval.md). |
| PG6 with `RESTART IDENTITY`, or an identity's RESTART. | Compared | They agree. |
| PG6 with a sequence that is busy on several nodes. | [An independent test](bugs/5e2a1ea6/test-of-attested-ids.md) | It held. |
| PG6 with an inserter that is still open. | Compared, with a migration that commits and one that rolls back | No id came twice. The inserter gets `40001`, where PostgreSQL has the migration wait. That is the cost of [PG6](bugs/5e2a1ea6/pg6-draws-under-an-open-alter.md). |
| A restart that an EXCEPTION block undid holds up `nextval`. | Compared | It was real: [SL7](bugs/5e2a1ea6/sl7-undone-restart-holds-up-nextval.md). |
| `settleDraws` ignores a failed wait. | Read, and a unit test | It was real for a cancel request: [SL6](bugs/5e2a1ea6/sl6-cancelled-batch-shows-an-id-early.md). |
| Two calls of `nextval` are made under an ORDER BY of one. | Compared | PostgreSQL makes one call for both columns. It is open as [SL18](bugs/5e2a1ea6/sl18-three-answers-differ.md). |
| **Locks and jobs** | | |
| A READ ONLY poller keeps its snapshot under an advisory lock. A mark from the clock is passed. | The first on three nodes, and both in the tests of [L2](bugs/5e2a1ea6/l2-poller-keeps-an-old-snapshot.md) and [L3](bugs/5e2a1ea6/l3-mark-under-a-lock.md) | No row was missed. |
| A poller is sent whole, or locks by UPDATE, and rolls back. | Three nodes, and a test | It was real: [SL9](bugs/5e2a1ea6/sl9-poller-that-rolls-back-misses-rows.md). |
| A lock ends before the commit, after an export. | Its page | Fixed as [LD4](bugs/5e2a1ea6/ld4-lock-ends-before-its-commit.md). |
| A transaction's advisory lock is lost with its leaseholder ([KB20](bugs/5e2a1ea6/kb20-two-holders-of-a-lock.md)). | Three nodes. A reader, a READ ONLY one and a writer each held a lock through a kill. | Another session took each lock, and all three holders got `40001` at their commits. |
| A paused node's session loses its lock. | Three nodes, later. An open transaction, a running INSERT, a DO block, a `setval` and an idle session each lost a lock in a pause of 3 s. | All five ended with `57P01`. No row was stored, and the sequence had not moved. |
| The jobs that [KB41](bugs/5e2a1ea6/kb41-jobs-that-never-commit.md) does not cover. | Three nodes, with three writers | A job on half a table got `40001` in 10 tries of 10, with or without an earlier read. After `LOCK TABLE` it committed 5 of 5, and its sums were right. |
| A cursor or a FOR loop locks a whole queue ([L8](bugs/5e2a1ea6/l8-claims-lock-too-much-or-starve.md)). | Compared | It still does, as the manual says, and another worker then gets no job. |
| A `SKIP LOCKED` join keeps a lock that it does not need. | Compared, later | The claims returned the same rows. A job whose other row is locked stays locked here in both orders of the tables, and in PostgreSQL only if its table comes first. Another worker then skips that job until the claimer ends. |
| Two workers of a partitioned queue conflict. | Compared | Both committed. |
| Payers, upserts and a group's other members fail at a fence. | [An independent test](bugs/5e2a1ea6/attack-on-reports-and-locks.md) of [L11](bugs/5e2a1ea6/l11-payments-fail-at-a-fence.md). Upserts were compared later, with twelve clients beside four jobs. | No payment got `40001`. Nor did any of 6,815 upserts, and the balances added up. |
| A report with a key never ends. A job under a session's lock locks what it reads. | Their pages | Fixed with [KB41](bugs/5e2a1ea6/kb41-jobs-that-never-commit.md) and [L5](bugs/5e2a1ea6/l5-job-locks-what-it-reads.md). |
| REINDEX and OWNER TO fail reports. | Its page | Fixed with [E7](bugs/5e2a1ea6/e7-schema-changes-fail-reports.md). |
| A deleted member sees its rows after an export, a RESET of the level or a new default. | Compared | The last two were real: [SL1](bugs/5e2a1ea6/sl1-read-committed-is-forgotten.md). |
| Under READ COMMITTED, a report with a policy fails after an index on another table, or a new table. | Compared | The first was real, and led to a deleted member that saw its rows: [SL14](bugs/5e2a1ea6/sl14-policy-beside-a-schema-change.md). The second did not repeat. |
| A schema change gets `40001` after `pg_export_snapshot`. | Twelve statements were compared. | Eight got it, and none gave a wrong answer. [SL16](bugs/5e2a1ea6/sl16-schema-change-after-an-export.md) has the fix of most. |
| Jobs of 20 s, slow `FOR SHARE` and `pg_current_wal_lsn`, an interactive DELETE or TRUNCATE that always conflicts, and a hold that ends early. | Not tried | Each is a wait or an error. |
| **Queries** | | |
| E11 on tiny tables across regions, with a correlated subquery, or in a partition's key. | Four statements from each of five regions. The rest was compared. | All were right. |
| Other nodes of a plan leave out expressions. | Its page | Three did, and are fixed with [E8](bugs/5e2a1ea6/e8-subquery-in-a-key-ran-early.md). |
| A row parameter after DROP, ADD COLUMN or a wider type, or in an open portal. Garbage stops a backup. | Its page | Fixed with [PG2](bugs/5e2a1ea6/pg2-rows-kept-their-old-columns.md), which also checks each stored value's kind. |
| A shipped transaction's row parameter. | Twelve clients on a hot row of three nodes, through three changes of type and a DROP COLUMN | All 14,271 commits stored the right value. The other calls got `22P02`, as they must once the column is gone. |
| A deferred trigger's rows keep old columns. | Compared, and [an independent test](bugs/5e2a1ea6/attack-on-forks-keys-and-rows.md) | The trigger fires before the change, with the columns that it was queued with. |
| A held cursor shows a dropped column. The row of a table with no columns is not NULL. | Compared | Both agree. |
| `q := row(r.*)` loses a replaced column. | Eleven uses were compared. | It was real: [SL4](bugs/5e2a1ea6/sl4-row-of-a-variable-loses-a-column.md). |
| A routine commits in a loop while another session alters its variable's table. | Compared later, with seven changes and three loops | Thirteen calls got `40001` and eight finished. None stored a wrong value. PostgreSQL itself shows garbage after a change of a column's type. |
| `json_populate_record` widens a record. | Compared | It was real: [SL13](bugs/5e2a1ea6/sl13-populating-widens-a-record.md). |
| A BEFORE trigger sees another's generated value. | Compared | It was real: [SL12](bugs/5e2a1ea6/sl12-trigger-sees-a-false-generated-value.md). |
| A `RETURN QUERY` of a join that fails adds no rows. | Compared | It still adds none where PostgreSQL adds two. It is open as [SL18](bugs/5e2a1ea6/sl18-three-answers-differ.md). |
| `to_regclass('-')` is not NULL. | Compared, and with PostgreSQL 18 | It takes that and any number for an OID. So does PostgreSQL 18, so we left it. |
| A foreign key is checked though its parent's owner has lost SELECT. | Compared | The check is right. PostgreSQL gives `42501`. |
| Four statements fail with odd codes, and `'1582-02-01'::time` has another code. | Compared, or one node | Grouping by a subquery works, and the JSON path gives `0A000`. `tableoid` in COPY, BEGIN ATOMIC in a DO block and the time are as they were. |
| EXISTS over DISTINCT ON is quadratic. | Compared | It still takes over 12 s on 6,000 rows. |
| `IN` over 600,000 long values gets `53200`. | Compared | It agrees, on a node of 1 GiB. |
| A cast to a domain is checked for each row. | Compared | PostgreSQL does so too. |
| Idle cursors keep memory. | One node of 1 GiB, later, with 60 idle cursors over 400,000 rows | A sort of that table was right. After an UPDATE of it, each cursor still had its 399,999 other rows. |
| A link is cut in a report. | Five regions, later, with 24 cuts of up to 5 s, half of them in one direction | Each of 636 reports of three queries balanced, agreed with itself, and had all the transfers that were acknowledged before it. There were 2,877 of those. |
| PostgreSQL's suites run on several nodes. | Its own suites were not at hand. The 213 scripts of `sqltest`, which have its answers, ran later on three nodes. | All 7,510 steps agreed. Their tables were not spread over the nodes on purpose. |
| **Clients** | | |
| A literal in a prepared statement follows a later `TimeZone` or `DateStyle`. | Compared | It was real: [SL10](bugs/5e2a1ea6/sl10-prepared-literal-follows-a-later-zone.md). |
| A prepared statement reads an enum's label again after a rename. | Compared | It still means what its text says now. PostgreSQL keeps the old value until it plans again. It is open as [SL18](bugs/5e2a1ea6/sl18-three-answers-differ.md). |
| `$1::a_domain` cuts a long value. | Compared | It was real: [SL5](bugs/5e2a1ea6/sl5-cast-to-a-domain-cuts-a-parameter.md), and [TV5](bugs/5e2a1ea6/tv5-domain-still-cuts-a-parameter.md). |
| A nested COMMIT drops the key. A key and a COMMIT with no BEGIN use it up. | Its page, and one node | Fixed with [KB13](bugs/5e2a1ea6/kb13-a-key-paid-twice-or-never.md). |
| A cursor `WITH HOLD` uses a key up. | One node | It was real: [SL11](bugs/5e2a1ea6/sl11-held-cursor-uses-up-a-key.md). |
| `SET client_encoding` garbles a pipeline. | Its page | It was real, and is fixed as [TB6](bugs/5e2a1ea6/tb6-pipeline-keeps-the-old-encoding.md). |
| `statement_timestamp()` stands still in a batch. | Its page | Fixed as [TK8](bugs/5e2a1ea6/tk8-statement-time-stands-still.md). |
| A cancel request that is passed on hits a later statement. | Three nodes, later. 300 requests went by another node, each racing an INSERT, and the client waited for each one's connection to close. | 138 cancelled their INSERT, and none hit the next statement. Just the acknowledged rows were stored. |
| Rails, Hibernate, Postgrex, PgBouncer and other tools. | [An independent test](bugs/5e2a1ea6/test-of-drivers-and-connectors.md) tried PgBouncer, pgjdbc and two drivers for Node.js. The first three were not tried. | No payment was lost or made twice. |
| A subscription stops for the three changes that [TB2](bugs/5e2a1ea6/tb2-deferrable-unique-stops-a-subscription.md) left. | One node, with PostgreSQL as the source | At fc9ab64e the equal rows stopped it with `23514`, and the row that moves between partitions arrived. At c5c990a7 the equal rows arrived, and the move stopped it with `0A000`, which came with the fix of TT8 and has been mended. At both commits, the update of 1,001 columns had not arrived after 6 s. |
| **Below SQL** | | |
| `Txn.divide` splits the catalog's range. | The simulator | It was real: [SL2](bugs/5e2a1ea6/sl2-large-migration-splits-the-catalog.md). |
| A shard's reader is stale after a split. | A unit test | It was real there: [SL3](bugs/5e2a1ea6/sl3-shard-misses-a-split-ranges-rows.md). |
| An attester's range refuses unrelated commits. | Read, and a unit test | It could: [SL8](bugs/5e2a1ea6/sl8-witness-with-no-room-fails-commits.md). |
