# A parameter of a function in SQL hid the table of the same name

Status: fixed.

**How it showed.** In a random comparison with PostgreSQL 15. In `f(t int)`, `SELECT to_json(t) FROM t` gave the
parameter, and not the table's row.

**Cause.** A bare name was looked for among the columns, then among the parameters, and only then among the tables.

**Fix.** In a function in SQL, and under `#variable_conflict use_column`, the tables now come before the parameters.

**Test.** `sqltest/testdata/parameter_named_like_table.sql`.

**Cost.** A body such as `SELECT n FROM account WHERE id = account`, which PostgreSQL refuses, now fails here too. Write
`$1`, or put the function's name before the parameter's.
