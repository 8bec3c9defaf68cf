# A dump with `DEFAULT (now() AT TIME ZONE 'utc')` did not load

Status: fixed.

**How it showed.** A schema with every kind of object was dumped and loaded. That table was a syntax error, here and in
PostgreSQL, so it and its rows were left out. A fuzzer of expressions then found the same for `IS NORMALIZED`.

**Cause.** `pg_get_expr` put brackets around operators, but these forms and `OVERLAPS` are calls of functions.

**Fix.** They get brackets too, and so does `COLLATE`.

**Test.** The script `dumped_defaults.sql`.

**Cost.** None.
