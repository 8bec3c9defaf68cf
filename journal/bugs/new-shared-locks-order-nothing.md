# Mere locks order no times

Status: partly fixed.

**How it showed.** This was found by trying the relatives of [ids under a lock](new-ids-under-a-lock-without-a-write.md).
Transactions that only lock a row, or add to it, may commit out of the order of their `clock_timestamp()`. Every such history is
serializable. `LOCK TABLE` used to order nothing either, and [now keeps all writers out](new-lock-table-let-writers-pass.md).

**Cause.** The clock has no place keys.

**Fix.** None for rows, and none would give PostgreSQL's order. `clock_timestamp()` is the wall clock of the client's node, and
[wall clocks may be anything](../../docs/guarantees.md#clocks-and-disks). If one is a second behind, then however strictly two
transactions take turns, the second can get the earlier time. It could get a later one only by being told a time that is not its
node's, and one clock that is a year ahead would then spoil the row for a year.

Place keys would give the order as far as the clocks agree. But they would stop every addition that is followed by a
`clock_timestamp()` from commuting. For serials that took ten clients on one row from 28 commits a second to 3.

**Test.** `TestAdditionsCommitInTheOrderOfTheirClocks` in `server/node`, which is expected to fail.

**Cost.** None.

**Known issue.** A lock on a row that is not rewritten, or an addition to it, does not order `clock_timestamp()`, so poll by a
serial, or use the change feed. `LOCK TABLE` does not wait for the writers under way, but fails them with `40001`. It can stop a
hot account for about 4 s, and keeps out no reader and no schema change.
