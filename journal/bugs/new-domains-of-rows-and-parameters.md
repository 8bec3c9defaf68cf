# Some rows, and polymorphic parameters, lost their domains

Status: fixed.

**How it showed.** Found beside K9. `json_populate_record(r, '{"n": -1}')` passed `CHECK (VALUE > 0)` if `r` was the row
of a view or a subquery, or a routine's variable. So did an assignment to a field in PL/pgSQL, a function's result, and
a row given to an INSTEAD OF trigger. A BEFORE trigger could hide a bad value. `pg_typeof` gave the base type, or
`record` for a table's row. ALTER DOMAIN did not look at materialized views.

**Cause.** The fields of a record's type, and the types that a polymorphic call resolves, had only base types.

**Fix.** A record's type has each field's domain, and the table that it is a row of. A polymorphic routine is given its
arguments' domains, and a view's columns keep theirs.

**Test.** `domains_of_rows.sql` and `rows_and_keys.sql` in `sqltest/testdata`.

**Cost.** None.
