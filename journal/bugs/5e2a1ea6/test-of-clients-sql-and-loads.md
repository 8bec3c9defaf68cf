# A test of clients, SQL and loads

An independent tester ran the real programs, built at 47fc9ed4. Answers were compared with PostgreSQL 15's. The verdicts are model-labelled.

## Under faults

Five nodes in five regions were killed, stopped, paused, and cut off in one direction or both, one or two at a time.

| The load | Faults | Verdict |
| --- | --- | --- |
| The four examples raced in pairs on 523 ids. | 24 | All 1,030 answers agreed with the ledger. The other 16 runs ended with an error. |
| Keyed payments on hot rows came in pipelines, query strings, chains and procedures, with cancellations and timeouts. 10,182 committed, 231 of them with a large INSERT. | 52 | None was lost or doubled. Procedures lost their notices: [TK12](tk12-failed-call-drops-its-notices.md). |
| Two loads of 18 MB raced with small writers and a parent's deletion, on each of 24 tables. Some were partitioned, and eight had a subscriber. | 41 | Loads were whole, keys held, and the subscriber agreed. The one alarm was the checker's, for a column that was not unique. |

## With no fault

| Fix | What was tried | Verdict |
| --- | --- | --- |
| J3, J7 | Their own cases, and other spellings of numbers. | [TK1](tk1-go-example-reads-octal.md). |
| KB13, J8, L10 | Some 20 forms, and 9,633 batches on a hot row. | [TK4](tk4-one-statement-pays-twice-under-a-key.md). |
| PG2, PG3, TH1 | About 100 pairs of a change and a use. | [TK2](tk2-kept-row-still-loses-a-field.md). |
| E8 to E11 | Their own cases, and nine more forms, of which eight agreed. The other is the last lead below. | No wrong answer. |
| J1, J4, J6 | 136 comparisons through JDBC, and a few through asyncpg and ADBC. The binary results of 1,219 queries, for built-in types. | [TK7](tk7-composite-with-a-domain-is-unreadable.md). |
| J2, J9, TH3 to TH5 | 19 pipelines, and 19 more on a cold row and a hot one. | [TK3](tk3-hot-row-keeps-the-batchs-time.md), [TK8](tk8-statement-time-stands-still.md) and [TK9](tk9-fatal-error-hides-a-procedures-commit.md). |
| Loads | 7,402 statements and checks over 118 random schemas, with partitions, groups, triggers, cursors and savepoints. 48 had a subscriber. | No row differed. [TK6](tk6-empty-partition-fails-a-large-insert.md). |
| LD3, LD5, BL4, BL6, BL10 to BL12 | From one to eight variants of each, and seven schema changes in the middle of a COPY. | [TK10](tk10-ordinary-roles-insert-is-limited.md). |
| BL5, BL7, BL9, RV1 | Their own cases, and what the random schemas met. | They held. |
| TF1, BL14 | 24 transactions under five kinds of publication. | They held. |
| TF2, TF4 | Six variants, and five. | [TK5](tk5-feed-prints-a-dropped-regclass.md) and [TK11](tk11-check-with-class-42-stops.md). |

**Not reached.** KB52 was not tried. pgx and node-postgres ran only through the examples. Nobody looked for leftover rows after the random schemas.

## Leads, each seen once

- A prepared statement reads its literal dates by the session's present `TimeZone` and `DateStyle`. PostgreSQL keeps those of the Parse.
- Two sessions of one ordinary role deadlocked through a load's reservation, and one got `55P03` after 15 s. With a superuser among them, `40P01` comes at once.
- In a shipped transaction, `pg_stat_activity` shows the last query, and not the running one.
- `WHERE a = 1::d` timed out on 9,000 rows, where the domain's CHECK calls a slow function. The cast is probably made for each row.
