# S5, M2, S13. UPDATE and DELETE evaluated subqueries on hidden rows, and locked them

Status: fixed.

**How it showed.** A subquery in the WHERE of a write was given the values of rows that a policy or a `security_barrier`
view hides. A write by key to such a row answered `UPDATE 0`, and kept the row locked.

**Cause.** For a write the barrier was only a CASE in one filter. The read-ahead for subqueries was placed below that
filter, and a look-up by key locked as it read.

**Fix.** Writes have the Barrier node that reads have, and lock a row once it has come through. `checkBarriers` in
`sql/plan` then refuses any finished plan in which an operation that could leak is behind more barriers than it was
written behind, or in which a write locks before its barrier.

**Test.** `hidden_rows.sql` and `TestAWriteDoesNotLockARowThatIsHiddenFromIt` in `sql/sqltest`.
`TestHiddenRowsMakeNoDifference` there runs random statements with and without hidden rows; `-hidden-seeds` runs more.

**Cost.** An UPDATE or a DELETE by key, under policies or through a barrier view, makes two trips before its commit
where it made one. On three nodes 20 ms apart, with nine clients and one run of 5 s each, single updates sent whole kept
their rate (1,740 before, 1,896 after). Interactive transactions of one update went from 1,186 to 1,017, and of two, one
on a hot row, from 136 to 103.
