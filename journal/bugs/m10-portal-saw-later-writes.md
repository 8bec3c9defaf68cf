# M10. A portal saw what its transaction wrote between Bind and Execute

Status: fixed.

**How it showed.** A SELECT that was bound before an UPDATE, and executed after it, returned the new balance.

**Cause.** Only a portal that had given a row was run to its end before a write.

**Fix.** Before a statement runs, the SELECTs that are bound and waiting are started. One that locks, or calls a
volatile routine, cannot be started early; if it reads a table and there has been a write, its Execute fails with
`0A000`.

The first fix had two faults, which `waiting_portals.sql` shows. An error in a row that nobody fetched failed the write,
and now waits for the fetch. And a SET started the query, which then missed the new value.

**Test.** `sqltest/testdata/own_writes.sql`.

**Cost.** None.
