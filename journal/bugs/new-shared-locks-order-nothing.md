# LOCK TABLE does not wait for INSERTs, and mere locks order no times

Status: open.

**How it showed.** These were found by trying the relatives of [ids under a lock](new-ids-under-a-lock-without-a-write.md).
In PostgreSQL, a reader that takes `LOCK TABLE ... IN SHARE MODE` waits for every INSERT under way, and can then poll for
higher ids. Here it does not wait, and beside ten writers it missed 13 of 417 events. Likewise, transactions that only lock a
row, or add to it, may commit out of the order of their `clock_timestamp()`. Every such history is serializable.

[`FOR SHARE` has been mended](new-for-share-took-no-lock.md), if all the writers use it. A writer that locks the same row
exclusively can still draw first and commit last, if it speculates or loses its lock, since sharers write no place key.

**Cause.** An INSERT takes no lock on its table. The clock has no place keys.

**Fix.** None. We built a `LOCK TABLE` that closes its table, as a migration does. The reader then saw 229 of 229 events, and
a poll took 0.9 s in place of 0.08 s. It was dropped for what it breaks. A table stays closed only while its closer holds the
catalog's lock. So every `LOCK TABLE` in the cluster would take turns with all the others, and a tool that locks a table on
one connection and changes the schema on another would hang. And any role could hold up all schema changes, and its own
REVOKE, which is [S11](s11-role-holds-catalog-lock.md).

Two more ways were worked through. Every INSERT that draws could take a shared lock on its table, as `FOR SHARE` does on a
row. Then no transaction with a serial could join a group, which took a hot account from 154 commits a second to 4. Or it could
only rely on the table's lock key. That adds one range to all those commits, fails every INSERT under way at each poll, and
does nothing for a reader that rolls back. What is left is a closing that has a lock of its own for each table.

For the clock, place keys would stop every addition that is followed by a `clock_timestamp()` from commuting, and still give
no order between nodes whose clocks differ.

**Test.** `TestALockKeepsOutThoseThatOnlyInsertOrAdd` in `server/node`, and `TestASpeculativeLockerDoesNotCommitBehindASharer`
in `sim`. Both are expected to fail.

**Cost.** None.

**Known issue.** `LOCK TABLE` does not wait for plain INSERTs, so a reader cannot use it to poll safely for higher ids. Nor is
that safe if some writers take a row `FOR SHARE` and others lock it exclusively. A lock on a row that is not rewritten does not
order `clock_timestamp()`. Have all the writers take one lock in one way and then draw a serial, or use the change feed.
