# A test of the fixes of statements and locks

An independent test of 48af7d84, on real processes. It ran some 60 scripted schedules there, on PostgreSQL 15 and at fc9ab64e, and compared the answers and the waits.

| Fix | Result |
| --- | --- |
| SL1 | [TV6](tv6-deleted-member-after-a-plain-begin.md) |
| SL5 | [TV5](tv5-domain-still-cuts-a-parameter.md) |
| SL9 | [TV1](tv1-advisory-poller-misses-rows.md). The other 22 of 25 pairs of a lock and an ending held, three times each. |
| SL11 | [TV7](tv7-procedures-commit-uses-up-a-key.md) |
| TS1 | Its twelve forms held. It brought [TV3](tv3-idle-ddl-fails-a-locked-report.md). |
| TP4 | [TV4](tv4-queued-payment-fails-a-writers-lock.md) |
| TP5 | It brought [TV2](tv2-undone-write-deadlocks-a-locker.md). |
| SL4, SL7, SL10, SL12, SL13, TP2, TP3, TP6 | They held, but for the leads below. |
| SL2, SL3, SL6, SL8, TU1, TI3, KB28, and the lone reader on a slow link | They were not tried. |

Five nodes with no distance between them took writers that undo inserts, pollers under `LOCK TABLE`, sharers of keys and a queue's workers. One run had no fault for 25 s,
and one had nine kills and pauses in 60 s. No link was cut. Of 20,413 acknowledged commits none was lost or doubled, none of 253 polls missed a row, and no job was done twice.

## Leads that were not followed

- `FOR KEY SHARE` returns a row that has been deleted, if an earlier read keeps the snapshot from moving. The history is serializable, and fc9ab64e does the same.
- A holder of SHARE mode asked for ACCESS EXCLUSIVE, and waited for a reader that waited for a second one. It got `40P01` when that one came to the table. All commit in PostgreSQL.
- `COMMENT ON TABLE` has a prepared statement read its literals again, by the present zone. PostgreSQL keeps them.
- A writer that locks its table after a savepoint keeps other writers out after its return to that.
