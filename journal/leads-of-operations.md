# The leads about connectors, the operator's tools, disks and rights

The independent tests of 5e2a1ea6 named other places that might have the same mistake as a bug, and leads that they had not followed.
This table has those that could be lost data, a wrong answer or a security hole, and some lesser ones. "Read" means that nothing was run.
Each ID has a page in [the list of bugs](bugs/README.md), and "its test" is the one on that page. The verdicts are model-labelled.

| Lead | How it was tried | What came of it |
| --- | --- | --- |
| **Connectors** | | |
| C1: `test_decoding` ignores the encoding too. | Compared with PostgreSQL 15 | That converts nothing either. |
| C2: a skipped transaction restarts sequences. | Its test | Real, and fixed. So was an undone one: TT3. |
| C3: an unchanged value in an insert becomes empty. | Its test | Real. It now stops the subscription. |
| C4: a column list names a generated column. | Read | The same fix covers it. |
| C5: the referring table is unlogged or unpublished. | Its test | Fixed with C5. |
| C6: other exclusive locks, and locks on finished tables. | Its test, with TRUNCATE only | Only a table that is being read has a lock. |
| C7: the source goes back to before a table's copy. | Its test | Real, and fixed, **but for just after a change of the subscription's publications.** |
| C8: views are not refreshed, and a late RESTART sets a sequence back. | The guide's test for the first, and read | The guide has both steps in order. |
| C9, C10: a small table's identity changes, or a feed has no deletions. | Their tests | Fixed, as were TF1 and OL10. |
| LD8: a table is unpublished after a load. | BL2's test | Fixed with BL2. |
| An old lane commits under a new snapshot. | Read | Each commit checks its plan. It has no test. |
| `transaction_timeout` ends the copy. | Read | It is turned off. It has no test. |
| A paused node keeps a transaction open at the source. | Read | It keeps no lock, but still holds back VACUUM. |
| The feed drops RESTART IDENTITY. | Its test | Real, and fixed: LD10. |
| An insert into a table with no columns stops a subscription. | A node and PostgreSQL 15 | Real, and fixed: OL11. |
| The copy refuses a `bytea` of 34 MB. | The same | Real, and fixed: OL13. |
| The copy refuses old rows that break a NOT VALID check. | A node, and subscribers of PostgreSQL 15 and 18 | No bug: all three stop with `23514`. |
| A table's owner lacks USAGE on its schema, or its own DELETE. | The same | Each stops it with `42501`, and stops PostgreSQL 18 too. 15 goes on, but the manual promises the rule of 16. |
| A LATIN1 listener gets `?` for a character that it lacks. | A node | Real, and fixed: SL17. |
| A slot keeps a fork, and refuses a sound consumer. | An independent test | It found a case of that: TT2. |
| A commit amid a subscription's parts has another LSN in another feed. | Read | It does, since one feed joins all of that time. No change is missing. |
| A query gave no rows or failed for 60 s after faults. | Eleven more runs by its finder | It did not come again, and is not explained. |
| Sources before PostgreSQL 12. | A node and PostgreSQL 11 | `CREATE SUBSCRIPTION` fails, as the source refuses `wal_sender_timeout`. It leaves no slot. |
| **The operator's tools** | | |
| N1, N8, N3: `recover`, constraints and shares lack settings or rights. | N1's tests, and read | Fixed with N1, but for N11. |
| N2: other widened types. | Its test | Fixed with N2. |
| N5: other defaults reach `restore --table`. | Its test | No default counts now. |
| N4: a REFRESH makes a temporary table. | Seen by its finder | The upgrade has a step for it. |
| N6: `recover` after a blackout. | Three nodes were killed, of which two were rebooted and one was lost. | It held, in one run. |
| MN8: a second archiver, a failover, or nodes that joined later. | Its tests, and an independent one | It held, but for OL2. |
| A new folder's parent is not synced. | Read | Fixed: OL1. |
| A REINDEX fails a backup. | Its test | Real, and fixed: OL4. |
| A view that a1363c0 took fails renames. | An independent test | Real, and fixed: TL2. |
| A read just after `recover` may use an index that lags. | Three runs, with four readers through `recover` | None of 3,511 answers was wrong, but the index may not have lagged. [A test of the engine](bugs/5e2a1ea6/index-lags-after-recover.md) showed it, and it is fixed. |
| Renewing a generated column may fail for every row. | An upgrade from a1363c0, with 20,000 rows whose new values a CHECK refuses | It can, and nothing is lost. The rows kept their values, the unique index agreed with them, and the log named the column. But the first insert waited for 50 s. |
| `CREATE EXTENSION IF NOT EXISTS` picks another schema after an upgrade. | An upgrade from a1363c0, and a dump | Real, and harmless here and in a copy here. In PostgreSQL a body that calls `public.digest` then gets `42883`. The changelog now says to name the schema. |
| Constant ALTERs starve a subscription's large transaction. | Seen by its finder, and not tried again | It waited, and nothing was wrong. |
| The archiver's service begins anew after `--stop`. | Read | It would. The manual now says to stop the service first. |
| The advice on pruning leaves some small files. | Not tried | They cost only room. |
| An archiver logs and copies nothing after a long pause. | Five archivers, paused for 125 s at 0.02 to 1.5 s after their starts | It did not come again. Four went on copying, and finished their backups within 12 s. One that was paused in its first call exited with an error. None had followed an upgrade. |
| A backup of format 6. | A full and an incremental one, by the last build that wrote it | Rows, indexes, constraints, a sequence, a view and a grant were all restored. |
| Membership changes under cuts beside a feed. | Two runs of ten nodes, of which four were decommissioned, with 17 cuts in all | It held. The feed had each of 4,875 payments once and whole. |
| A real S3, and the Kubernetes manifests. | Not tried | [A mock of S3](bugs/5e2a1ea6/test-of-upgrades-archives-and-recover.md) held. |
| **Disks** | | |
| DK1: merges, arenas, other copies of the log and repeated starts spend the reserve, and `Relocate` has no bound. | Its tests | Fixed with DK1. |
| DK2: the collector and the catalog spend it. | Its tests | Fixed with DK2. |
| DK4: any other error of a compaction panics, as for a table that has just gone. | Its test, for lack of room only | No error panics there now. |
| DK5, DK7, RV3: a start, a shard or another reader of the log panics. | Each call to the disk was failed in turn. | Real, and fixed. |
| A split's new half misses its parent's last rows. | Its test | See SL3. |
| A restart puts off collection, and small ranges keep deleted rows. | Not tried | They cost only room. |
| **Rights** | | |
| G1: other plans for no role. | By its finder | None showed a hidden row. |
| G2: a child's checks, domains, indexes and generated columns. | Its script | Fixed with G2. |
| G12, G13: CREATE TABLE AS, and a deferrable constraint. | Their test | Real, and fixed. |
| G5: other walks of types. | Its test | Bounded, but for a larger type that 5e2a1ea6 has stored. |
| G14: ADD CONSTRAINT. | Read | The same fix covers it. |
| G6: `has_table_privilege` and its kin. | A node and PostgreSQL 15 | Real, and fixed: OL6. |
| G9: other places show a password that is a routine's argument. | A node | `pg_stat_activity` shows it to a superuser, and not to another role. The slow log has it if the call fails before it sets one, as nothing then marks it. |
| A body names a schema before that exists. | A node and PostgreSQL 15 | Real for RETURN, and fixed: OL5. Quoted bodies and indexes were refused. |
| A superuser's DELETE runs an index's functions as the superuser. | The same | Real, and partly fixed: OL12. |
| A login asks for a role of which it is no member. | The same | It had no privileges, and is now refused: OL7. |
| Any role comments on `plpgsql`. | The same | It succeeds, and stores nothing. |
| MN6: other statements fill the audit log. | A node | Three did, on temporary tables. Fixed: OL8. |
| The functions of slots are not audited. | A node | Real, and fixed: OL9. |
| The audit log's queue is dropped at SIGTERM. | Its test | Real, and fixed: OL3. |
| Like commands within 10 s share an entry. | Three backups in a row | Each had its own. |
| MN3, MN4: a change that ends in `40003`, and other commands at a start. | Read | The same fixes cover them. |
| MN1: other users of `Pin.Locked`. | Read | None decides about a right. |
| A transaction reads through a view that was narrowed or dropped. | A node | The first got `40001`. The second read its snapshot, and no newer row. PostgreSQL would have made the DROP wait. |
| A failed `set_home` is audited as a success, and a restore not at all. | Their tests | Real, and fixed: OL14. |
