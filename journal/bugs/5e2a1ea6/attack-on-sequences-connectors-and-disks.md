# An independent test of the fixes of sequences, connectors and full disks

It ran 3cf96af6 as real processes. Most of its own forms also ran on PostgreSQL 15 and on 5e2a1ea6, and each ran once unless it found something.

| Fix | What was tried | Verdict |
| --- | --- | --- |
| L2, L3 | Sixteen kinds of poller on three nodes: four locks, whole or not, committed or rolled back | [TF3](tf3-poller-under-an-update-misses-rows.md). A poller that rolls back misses most rows if it is sent whole or its lock is an UPDATE, but only a commit promises anything. |
| PG6 | Thirteen migrations, with savepoints, errors, a routine and a load, and the death of a migration's node | No id came twice. The sequence opened 2 s after the death. See the costs below. |
| TB1 | Updates of keys by cascades, upserts, MERGE and triggers, and beside savepoints and rewrites | It held. |
| TB2 | Swaps of deferrable values, beside other tables and TRUNCATE | It held. |
| TB3 | Four kinds of routine in a CHECK or a generated column | [TF4](tf4-check-with-another-error-stops.md) |
| TB4 | A rename, a swap and a DROP after the write | [TF2](tf2-feed-prints-a-later-regclass.md), a regression |
| TB7, TB8 | Writes before changes of columns, keys and names | They held. |
| BL2, BL3, LD8 | Loads before renames, rewrites, TRUNCATE, DROP and other loads | They held. |
| C9, C10 | Rewrites under six sets of operations | [TF1](tf1-rewrite-empties-a-subscriber.md) |
| C3 | Five mixes of identities, with NULLs, equal rows and large values | It held. One stops as the manual says, even for an update that changes nothing. |
| LD2 | Keys of domains, arrays, `varchar` and `interval` | It held. |
| C7 | Changes of publications under load, and before a restart of the source | There was no false alarm. |
| DK1, DK2 | One and three nodes with 20, 11 and 6 MiB free, and then a loss of power with none | They held. The nodes started with no room, and the counts of rows were right. |

**Not reached.** C1, C2, C4, C5, C6, C8, L1 and N6 passed their first reproductions, but were tried with no new form. No connector ran under load with faults of nodes.

**Two costs of PG6's fix,** which neither PostgreSQL nor 5e2a1ea6 has. After a RESTART is undone by `ROLLBACK TO`, others' `nextval` still
waits until the transaction ends. And an open transaction that has inserted a serial gets `40001` at its commit, even if the migration rolls back.

**The changed test.** `TestTheFeedHasTheRowsOfALoadAtItsCommit` is right, and as strict as before. It has the same eight steps and the same exact
comparison. Its one new expectation, 20,000 insertions and then a deletion, is what its statements did.
