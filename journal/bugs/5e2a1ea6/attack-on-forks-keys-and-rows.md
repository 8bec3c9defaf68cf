# A test of the fixes of forks, keys and rows

An independent tester tried to break these fixes on the real programs, built at 47c34c60. The nodes had no distance between them.
Answers were compared with those of 5e2a1ea6, of PostgreSQL 15, or of both.

| Fix | What was tried | Verdict |
| --- | --- | --- |
| KB16 | Copies from when a cluster had two nodes: the founder's, with and without its memory, and both nodes'. | It held. Only copies that had served exited. |
| KB16, KB17 on sound nodes | Four growths from one node to five, with 32 kills and pauses, under 2,588 keyed inserts that were read back. An upgrade, a shrinking to two, the removed node's return, and a new growth. | No sound node stopped, and no row was lost or stale. |
| KB17 | A snapshot from before an upgrade, one from before a reboot, and one that was put back twice. Each was of a stopped node. | The first loses a commit: [TH2](th2-snapshot-from-before-the-upgrade-votes.md). |
| KB13, J8, L10 | 48 forms with locks, savepoints, cursors, COPY, nested procedures and pipelines, each sent twice. | They held, but see below. |
| J3, J7 | Four clients of the Python example raced on 1,300 ids in four spellings, through seven kills and pauses. | Every answer agreed with the ledger. |
| E8 to E11 | 168 statements with a subquery in patterns, rows, lists and searches, under four kinds of source. | They held. |
| PG2 | 6,660 inserts of casts, functions and operators into 41 or more types. A row parameter after five changes through another node. | It held. No right value was refused for its kind. |
| PG3 | Aliased rows, views, deferred triggers, and variables that are read after a change. | It brought [TH1](th1-kept-row-loses-a-replaced-column.md). |
| MN8, TC2 | An archiver began on one node. The cluster grew to five, and each was paused or killed in turn. Another began at a paused node. | They held. The first caught up within 5 s. |
| N5 | Seven defaults of the role, with ten types and names outside ASCII. | It held. |
| TB5, TB6 | A SET after the addition, RESET ALL, DISCARD ALL, SET NAMES, COMMIT and ROLLBACK. | They miss [TH3](th3-later-encoding-commits-in-doubt.md) and [TH4](th4-pipeline-ignores-a-restored-encoding.md). |
| J2 | Chained and implicit transactions in a pipeline. | It misses [TH5](th5-chained-transaction-keeps-the-batchs-time.md). |
| TE2, J1, J5, PG1, PG4, PG5, E1 to E3, MN7 | From one to nine variants of each. | They held. |

**Not reached.** TE1, TE3, J4, J6, J9, N10, TC1, and the examples in Go, Java and JavaScript.

**Seen, and not recorded as bugs.** With no BEGIN, a key is still used up by `SELECT set_config(...); COMMIT` in one query, and by a
cursor `WITH HOLD` that sets it. Naming the key again after a CREATE TABLE that was rolled back to a savepoint now fails with `25001`.

**Lead.** By the code, a sound second node could be taken for a fork. The founder would have to die before it has synced its own start,
which that node has heard of, and then admit a third while that node is down.

**Changed tests.** The sweep of `verify` makes the same write in one query, under the same limits. The tests of a key's privilege expect
the same answers. Their statement now reads a table too, which the role may read, so each `42501` is still the key's. A build whose check of
that privilege skips `confirmRights` passes both their old form and their new one.
