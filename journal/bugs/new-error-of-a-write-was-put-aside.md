# A statement could commit although a function or a WITH query in it had failed halfway

Status: fixed.

**How it showed.** `SELECT ... FROM partitioned WHERE id = (SELECT pay())` succeeded although `pay` had raised an error,
and what it had written by then stayed. A data-modifying WITH query that failed was run again, skipped the rows that it
had written, and succeeded. That could leave a foreign key broken.

**Cause.** Bounds of partitions, filters for the ranges, keys to read ahead and amounts to add are evaluated on trial, and
an error is left for whoever needs the value. That is right only if the evaluation has no effect, and a subquery that
runs once was taken to have none.

**Fix.** An error of a volatile routine or of a data-modifying WITH query ends its statement, whoever was asking.

**Test.** `errors_of_writes_stay.sql` in `sqltest/testdata`.

**Cost.** None.
