# PG2, PG3. A row's type kept the columns that its table used to have

Status: fixed. Found by an independent run of PostgreSQL's own test suites.

**How it showed.** After ALTER TABLE, a prepared statement read a parameter of that table's row type by the old columns, and
stored it under the new ones: wrong values, or bytes that no read could decode (PG2). A `%ROWTYPE` variable in a
migration was filled by position, so it read one column for another, rounded, or lost a column (PG3).

**Cause.** A value does not know its type, and a type holds a copy of its table's columns. Three places kept a type across
statements, and each renewed only the labels of enums.

**Fix.** `catalog/kepttypes.go` has the rule once. `Present` gives a type as it is now, for new values. A `Carrier` takes
an old value over, column by column. Parameters, EXECUTE's arguments, bound portals, variables, outputs and FETCH use them.
At the bottom, `Table.CheckKinds` refuses any row with a value whose kind is not its column's. That cannot tell a date from
a timestamp, which are both integers, so it is a net and not the fix.

| A value that is held while its table changes | What becomes of it |
| --- | --- |
| A column is dropped, added or renamed | It loses that field, gains what older rows have there, or has the new name. |
| A column changes its type | A variable keeps the field as it was, and is a mere record until it is assigned. A bound portal fails with `0A000`. |
| The change is rolled back | A variable is carried from its last assignment, so it has the field again. |
| The table is dropped | A variable takes only rows with the very same columns, or fails with `42P01`. |

Converting a held field to its new type was the first idea. It lost: it can round, and it can fail for a variable that is
never read again, which would have refused migrations that work.

**Test.** `row_types_follow_tables.sql`, with PostgreSQL's answers, and `sqltest/keptrows_test.go`. Without the fix they fail.
`TestARowWithAValueOfTheWrongKindIsRefused` has the net. A deferred trigger's rows were not tried.

**Cost.** One comparison for each column of a row that is written. A statement with a row among its parameters must be
sure of its catalog, as one with an enum already was.
