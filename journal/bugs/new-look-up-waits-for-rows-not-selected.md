# A look-up by key waited for a row that it did not select

Status: partly fixed.

**How it showed.** `SELECT ... FOR UPDATE` and `UPDATE` by key waited for a locked row that failed their other conditions,
and for another transaction's look-up or insert of a missing row. PostgreSQL answers at once.

**Cause.** As in [T22](t22-nowait-fails-for-rows-not-selected.md): such a look-up locks before it filters.

**Fix.** The leaseholder shows a waiting look-up the row. If that is missing, or fails the conditions that a range could
apply, the look-up leaves the queue and reads the row at its snapshot. It does so after a second, since a holder that is
at work would make that read fail, and at once under `lock_timeout`. A speculative run claims only the rows that it has
selected. So a look-up that does select its row makes no further trip.

Other conditions can be evaluated only by the statement itself, which would have to leave the queue for that, and might
call a function twice. That was not built. Since [KB24](5e2a1ea6/kb24-locks-keep-too-few-out.md), a SELECT with such a condition reads before it locks.

**Test.** `TestALookUpWaitsOnlyForARowThatItSelects` and `TestARowThatALookUpHasNotWaitedForMustStayAsItWas` in
`server/node`. `TestALookUpDoesNotWaitForARowThatFailsAnExpression` is for a SELECT. `TestAnUpdateDoesNotWaitForARowThatFailsAnExpression` is expected to fail.

**Cost.** A transaction that has stopped waiting and also writes gets `40001` if the holder then changes the row, as
under PostgreSQL's SERIALIZABLE. Protocol: the flag `ShowRow`.

**Known issue.** An UPDATE or a DELETE by key still waits for a locked row that fails only a condition
such as `lower(name) = 'x'`, or that has over 4 KiB. Under `lock_timeout` it then fails with `55P03`.
