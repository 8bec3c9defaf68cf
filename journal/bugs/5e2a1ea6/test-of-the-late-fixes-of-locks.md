# A test of the late fixes of statements and locks

An independent test ran 83f7be53 and some later commits as real processes, beside PostgreSQL 15, 7500bf99 and 5e2a1ea6. No committed row was lost.
It found [UA1](ua1-returning-sees-a-rounded-parameter.md), [UA2](ua2-deadlock-takes-a-shared-lock.md), [UA3](ua3-archive-then-truncate-never-commits.md),
[UA4](ua4-drawn-mark-of-a-busy-sequence.md) and [UA5](ua5-truncate-after-another-table.md).

| Fix | What was tried | Result |
| --- | --- | --- |
| TV5, UA1 | 9,300 statements over 12 domains, with parameters, literals and EXECUTE. Binary parameters, and a column's type changed under a prepared statement. | UA1. Its fix held. |
| SL16 | 1,014 schedules of 26 schema changes after an export, with a rival's write, on 0, 3 and 3,000 rows. | Each outcome was one of PostgreSQL's serial ones. |
| SL17 | Six payloads and channels in six encodings. | As in PostgreSQL. |
| TV1 | 22 forms of poller, with `last_value` or the clock as the mark, on one, three and five nodes. Some runs killed or paused a node. | None missed a row, and 16 did at 7500bf99. A mark from `nextval` gave UA4. |
| TX1, TX2, TS4, TV2 | 6,577 random schedules of locks and savepoints in two or three sessions, with no fault. They were compared with 7500bf99, and with PostgreSQL where those differed. | UA2, and the first lead below. |
| TS2, TS3, the lost wait in the graph | 1,741 random transactions of migrations, advisory locks and scans, on one and three nodes. | No statement took over 12 s, and the counters were right. |
| TV8, the interactive TRUNCATE, UA3 | 15 patterns. Twenty ways to drain a table beside 12,180 inserts. | Each row was taken once. UA3 and UA5. |
| TV3 | 42 reports with a schema change. | Those whose statement had nothing to do committed. See the leads. |
| TV6, SL14 | 45 chains of levels and schema changes under a policy. No table was rewritten. | No deleted member read under READ COMMITTED. |
| TV7 | 13 DO blocks with a key. | A lone key was refused, and stayed unused. |
| SL6 | 1,196 cancelled batches, each followed by a draw on another node. | No later value was lower. It was not shown that a value had lain ahead. |

Five holders of advisory and shared locks that had been idle for 6.5 minutes, longer than `version_retention`, all committed.
SL2 was not reached, since 34,000 schemas in one transaction took over 70 s. SL8, TV4, TY5 and shipped statements with domains were not tried.

## Leads

- In one schedule a holder of `FOR SHARE`, with a DELETE queued behind it, skipped its own row with `FOR UPDATE SKIP LOCKED`. That was under load, and not in eight runs by itself.
- After a cluster's first CREATE TABLE, a transaction on another node that takes an advisory lock and then reads that table gets one `40001`. 5e2a1ea6 does the same.
- A locked report still gets `40001` after an undone CREATE INDEX or `ALTER SEQUENCE ... RESTART`, if what it has read changes. So does 5e2a1ea6.
- A SERIALIZABLE transaction that makes READ COMMITTED the default, and then chains, gets `40001` when its policy's rows change. PostgreSQL keeps its level.
- `UPDATE t SET r.x = $1` takes `5` for seconds if that field is of a domain over `interval minute`, and stores zero. So does 7500bf99.
- A holder of `FOR KEY SHARE` gets `55P03` from `FOR SHARE NOWAIT` on that row while a `FOR UPDATE` waits for it. PostgreSQL grants it.
- An interactive TRUNCATE of a small, busy table drops its homes at its first try. The manual's table of schema changes names only a TRUNCATE that has run again twice.
