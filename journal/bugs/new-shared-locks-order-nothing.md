# Shared locks order no ids, and mere locks order no times

Status: open.

**How it showed.** These were found by trying the relatives of [ids under a lock](new-ids-under-a-lock-without-a-write.md).
In PostgreSQL, a reader that takes `LOCK TABLE ... IN SHARE MODE` waits for every INSERT under way, and can then poll for
higher ids. So can one that takes `FOR UPDATE` on a row which the writers take `FOR SHARE`. Here neither waits, so an event
with a lower id can commit after the reader has passed it. Likewise, transactions that only lock a row, or add to it, may
commit out of the order of their `clock_timestamp()`. Every such history is serializable.

**Cause.** An INSERT takes no lock on its table, and `FOR SHARE` none on its row. The clock has no place keys.

**Fix.** None. Two ways were worked through for the reader. Every INSERT that draws could rely on the table's lock key, but
the reader would still have to fail whenever an INSERT commits beside it, since nothing makes those wait. Or `LOCK TABLE`
could close the table as a migration does, which takes the catalog's lock and about a second each time. What is left is a
shared lock that every writer takes, and so a trip more in each transaction. For the clock, place keys would stop every
addition that is followed by a `clock_timestamp()` from commuting, and still give no order between nodes whose clocks differ.

**Test.** `TestALockKeepsOutThoseThatOnlyShareOrAdd` in `server/node`, expected to fail.

**Cost.** None.

**Known issue.** `LOCK TABLE` does not wait for plain INSERTs, nor `FOR UPDATE` for `FOR SHARE`, so a reader cannot use
them to poll safely for higher ids. Nor does a lock on a row that is not rewritten order `clock_timestamp()`. Have the
writers take one exclusive lock and then draw a serial, or use the change feed.
