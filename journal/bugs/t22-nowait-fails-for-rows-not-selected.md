# T22. FOR UPDATE NOWAIT failed for a row that it did not select

Status: fixed.

**How it showed.** A look-up by key gave `55P03` for a locked row that failed its filter, and for a missing row that
another transaction had looked for.

**Cause.** A look-up by key locked as it read, before the filter.

**Fix.** With NOWAIT it reads, filters and then locks, as other scans do.

**Test.** `TestNoWaitFailsOnlyForARowThatItSelects` in `server/node`.

**Cost.** One more trip to the leaseholder for a look-up with NOWAIT in an interactive transaction.
