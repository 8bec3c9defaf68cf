# A test of the fixes of reports and locks

An independent test ran real nodes of 3b8d16de for about ten minutes. It compared many of their answers with those of 5e2a1ea6 and PostgreSQL 15.
It found no wrong answer and no lost row, but three needless failures. Most attempts ran once, and none had distance between its nodes. The verdicts are model-labelled.

| Fix | What was tried | Verdict |
| --- | --- | --- |
| L1 | `setval`, `RESTART` and `TRUNCATE ... RESTART IDENTITY` on another node than the waiting writer's, under both caches. | Held. |
| C1 | WIN1252, in names, keys, arrays, `jsonb` and an enum. | Held. |
| C2 | A skipped large transaction that ends with `TRUNCATE ... CASCADE` of a partitioned table. | Held. |
| C4 | PostgreSQL 18, with a column list, virtual and dropped columns, and a root with a row filter. | Held. |
| C6 | `VACUUM FULL`, a rewrite, a reload and `LOCK TABLE` during the first copy. | Held. |
| C8 | Quoted names, unlogged tables with identities and foreign keys, a falling sequence, and a materialized view over a younger one. | Held. |
| N6 | Parts that delete rows and change unique values, and a kill of the survivor 2 s after `recover`. | Held, after a second `recover`. |
| LD1 | A cursor over a new table and a return to a savepoint, at once after a pause of 250 s. | Held. |
| MN1 | A lost membership and new row security, through a view, a prepared statement and a sequence. | Held. |
| N8 | A role's time zone and search path, with the builder killed. | Held. |
| E7, F3, BL8 | Eleven kinds of change, on a table alone, in a group, and not yet read. Reports under the load below. | [TI2](ti2-index-fails-a-report-before-its-first-read.md). A rewrite in a group fails reports, as E7's page expects. |
| KB12 | Reports that begin before a refresh, and during one. | [TI3](ti3-report-begun-during-a-refresh-fails.md). |
| KB41, L6 | A scan that starts again after locks, `nextval`, settings or a FETCH, or in cursors, triggers and procedures. | [TI1](ti1-report-after-an-empty-write-fails.md). Nothing was done twice. |
| L8, KB42 | Ten forms of LIMIT under three locks, and claims after thirteen kinds of own write. | All answers were PostgreSQL's. |
| KB20, LD4, FOR SHARE | Eight kinds of holder through a kill of the leaseholder. A sharer that adds while an addition waits. | Held. |
| L4, L5, L9, L11, F8 | Payments, jobs, reports and 9,358 stale reads on three nodes for 75 s, beside 124 rounds of schema changes, a pause and a kill. | Held. No payment got `40001`. |

F1, F9 and L7 were not reached, nor was the starving of far workers in KB42.

## A second reading of the changed tests

| Test | Was the old one wrong? | Is the new one as strict as it can be? |
| --- | --- | --- |
| `TestARefreshKeepsOutNobodyElse` | Yes for the writer that reads the view. Its lone reader kept a promise that has been withdrawn. | Nearly. It has no reader of the table under a plain refresh, and checks no answer's value. |
| `TestD33RefreshHoldsUpNobodyElse` | No. It matched the old D33. | Yes for time: 5 s for a refresh of 4.5 s, and still 1 s for writers. Its readers are lone statements, so it misses TI3. |
| `TestASharerDoesNotFailForARowThatItHasSkipped` | Yes. It demanded that an addition pass a sharer. | Yes for its name. It no longer shows that a sharer fails if a row that it got has changed, which now takes a lost lock. |
| `TestForShareKeepsItsSnapshotIfItCannotMoveUp` | Its set-up relied on that bug. Its verdict was right. | No. It reads no value, so it does not show that the snapshot is kept. |
| `TestABatchJobStopsNoMoreThanItMust` | It demanded a limit that KB41 has lifted. | It is stricter than before. Its database only notes `yield`, so it does not show that a reservation yields. |
