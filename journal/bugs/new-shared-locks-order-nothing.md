# Mere locks order no times

Status: open.

**How it showed.** This was found by trying the relatives of [ids under a lock](new-ids-under-a-lock-without-a-write.md).
Transactions that only lock a row, or add to it, may commit out of the order of their `clock_timestamp()`. `LOCK TABLE`
[now keeps out the writers that draw a serial](new-lock-table-let-inserts-pass.md), but not the others. Every such history is
serializable.

**Cause.** The clock has no place keys, and a transaction that reads it passes no gate.

**Fix.** None. Place keys would stop every addition that is followed by a `clock_timestamp()` from commuting. Neither they nor
gates would give any order between nodes whose clocks differ, and we assume nothing of those. A writer that neither draws nor
reads the clock has nothing by which to show that it was not kept out, except that the locker may get `40001`.

**Test.** `TestAdditionsCommitInTheOrderOfTheirClocks` in `server/node`, which is expected to fail.

**Cost.** None.

**Known issue.** `LOCK TABLE` keeps out only the writers that draw a serial. Neither it nor a lock on a row that is not
rewritten orders `clock_timestamp()`, so poll by a serial, or use the change feed. A `LOCK TABLE` can stop a hot account
for about 4 s, and fail the writers under way with `40001`.
