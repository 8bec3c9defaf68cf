# A look-up by key waits for a row that it does not select

Status: open.

**How it showed.** `SELECT ... FOR UPDATE` and `UPDATE` by key wait for a locked row that fails their other conditions.
The first also waits for another transaction's look-up of a missing row. PostgreSQL answers at once.

**Cause.** As in [T22](t22-nowait-fails-for-rows-not-selected.md): such a look-up locks before it filters.

**Fix.** None yet. T22's fix, to read, filter and then lock, would add a trip to every such look-up. Left to try: do so
only once the lock has been found to be taken.

**Test.** `TestALookUpWaitsOnlyForARowThatItSelects` in `server/node`, expected to fail.

**Cost.** None.

**Known issue.** Without `NOWAIT`, a locking look-up by key also waits for a locked row that fails its other conditions,
and for another transaction's look-up of a missing row. Under `lock_timeout` it then fails with `55P03`.
