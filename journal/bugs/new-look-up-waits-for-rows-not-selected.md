# A look-up by key waited for a row that it did not select

Status: partly fixed.

**How it showed.** `SELECT ... FOR UPDATE` and `UPDATE` by key waited for a locked row that failed their other conditions,
and for another transaction's look-up or insert of a missing row. PostgreSQL answers at once.

**Cause.** As in [T22](t22-nowait-fails-for-rows-not-selected.md): such a look-up locks before it filters.

**Fix.** The leaseholder shows a waiting look-up the row. If that is missing, or fails the conditions that a range could
apply, the look-up leaves the queue and reads the row at its snapshot. It does so after a second, since a holder that is
at work would make that read fail, and at once under `lock_timeout`. A speculative run claims only the rows that it has
selected. So a look-up that does select its row makes no further trip.

Since [KB24](5e2a1ea6/kb24-locks-keep-too-few-out.md), a SELECT with any other condition reads before it locks. An UPDATE or a DELETE that waits evaluates its filter
on the row that it is shown, if that is a pure function of the row and the parameters (`kv.Op.Rejects`). If the row is too large to be shown,
it leaves the queue, reads it, and comes back if it needs it.

**Test.** `TestALookUpWaitsOnlyForARowThatItSelects` and `TestARowThatALookUpHasNotWaitedForMustStayAsItWas` in
`server/node`. `TestALookUpDoesNotWaitForARowThatFailsAnExpression` is for a SELECT. `TestAnUpdateDoesNotWaitForARowThatFailsAnExpression` is for an UPDATE and a DELETE.
`TestAnUpdateDoesNotWaitForARowThatFailsASubquery` is expected to fail.

**Cost.** A transaction that has stopped waiting and also writes gets `40001` if the holder then changes the row, as
under PostgreSQL's SERIALIZABLE. Protocol: the flag `ShowRow`. Each operation has eight more bytes.

**Known issue.** An UPDATE or a DELETE by key still waits for a locked row that fails only a condition
with a subquery, a routine, a function that is not immutable, or another table's column. Under `lock_timeout` it then fails with `55P03`.
