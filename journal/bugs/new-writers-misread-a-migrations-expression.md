# Other writers read a migration's index or CHECK in another way

Status: fixed.

**How it showed.** It was found by reading, and then reproduced. No random run had met it.

1. Column `n` of a table with rows has the collation "C".
2. A transaction runs `CREATE INDEX ON t (upper(n))`, and stays open.
3. Another session inserts `'é'`. Its entry is under `'É'`, where the finished index looks under `'é'`.

A CHECK became valid over a row that broke it in the same way. Both also happened, with any collation, if the
transaction had first given an enum's label or a type's name another meaning, moved the table to another schema, or
renamed the columns of a row that the expression passes to a function.

**Cause.** Until a migration commits, other writers obey its index or CHECK as a pending element, whose text they
compile in the committed catalog. They did so as for a table from before collations were heeded. And the migration made
sure only that the text could be compiled there and that the routines were the same, not that its other names were.

**Fix.** Writers compile it with the table's own setting (`sql/plan/pending.go`). If a name may mean something else to
them, the migration closes the table instead (`sameNames` in `sql/ddl/pending.go`).

That first fix missed what an expression reaches indirectly: the row type of an altered or renamed table, in a cast or
in a routine; a replaced view that a routine reads; a replaced function in a domain's CHECK; and a function with a `"`
in its name. `sameReach` in `sql/ddl/reach.go` follows those by name, and the table is closed if any differs.
At first a column did not count as changed if only its precision or length had.

**Test.** `TestWritersNeverReadAMigrationsExpressionInAnotherWay`
in `sql`, and `TestWritersNeverReachWhatAMigrationHasChanged` for the second fix.

**Cost.** The test for names is coarse. A migration that has changed any type or renamed any schema closes a table for
which it then adds a CHECK, or an index with an expression or a WHERE. Its writers wait, as they do in PostgreSQL, and the
work must fit in one transaction. `ADD VALUE`, indexes on plain columns and `SET NOT NULL` are not affected.
The table is also closed if a routine that the expression calls merely has the name of an altered table as a word in its body.
