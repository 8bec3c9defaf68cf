# L9. A stale read was older than the last schema change

Status: fixed. An independent test of transactions found it.

**How it showed.** A migration made a table and updated a row of another. Stale reads on other nodes still had the old row.

**Cause.** A stale snapshot is no older than the node's catalog, but the lease confirmed only those entries that the read used.

**Fix.** The whole catalog is confirmed before a stale snapshot is taken.

**Test.** `TestAStaleReadIsNoOlderThanAChangeOfAnotherTable` in `sql`. It fails without the fix.

**Cost.** A stale read waits while any schema change or `setval` is committing.
