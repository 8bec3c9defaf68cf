# X1. An idle transaction read new rows with rights that had been taken away

Status: fixed.

**How it showed.** After `BEGIN; EXPLAIN SELECT * FROM v` a role could wait for the view to be dropped, set
`regionfast.as_of` to a later time, and read rows written since.

**Cause.** The catalog was confirmed as of the transaction's first statement, whatever time the rows were from.

**Fix.** A read of the past confirms the catalog no earlier than its rows. A cursor now settles its time when it is
opened; one that came to its table late could be moved to the past unchecked.

**Test.** `TestAnIdleTransactionCannotReadLaterRowsWithEarlierRights` in `sql/sqltest`.

**Cost.** None.
