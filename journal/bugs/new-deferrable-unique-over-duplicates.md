# A deferrable unique constraint was added over duplicates

Status: fixed.

**How it showed.** It was found by reading, and then reproduced. `ALTER TABLE t ADD UNIQUE (v) DEFERRABLE` began on an
empty table or partition. Another session inserted two rows with the same `v` while it ran. Both committed, and the
constraint stood over the duplicates.

**Cause.** The statement closes the table, so that it builds the index in its own transaction, which checks for
duplicates. But an empty table is not closed. A moment later the statement looked again, to choose how to build. If
there were rows by then, it built the index apart from the transaction. That build finds a duplicate only when two
entries have the same key, and in a deferrable index no two have.

**Fix.** The index of a new deferrable constraint is always filled in the transaction (`addDeferrable` in
`sql/ddl/index.go`). That either sees the new rows or cannot commit.

**Test.** `TestADeferrableUniqueConstraintSeesTheFirstRowsOfAnEmptyTable` in `sql`.

**Cost.** In that race the statement may now fail with `40001`, even if the new rows have no duplicates.
