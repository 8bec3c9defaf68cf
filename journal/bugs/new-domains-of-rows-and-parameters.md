# Some rows, and polymorphic parameters, lose their domains

Status: open.

**How it showed.** Found beside K9. `json_populate_record(r, '{"n": -1}')` passes `CHECK (VALUE > 0)` if `r` is the row
of a view or a subquery, or a routine's variable of a table's type. `pg_typeof` of a polymorphic parameter gives the
base type.

**Cause.** The fields of a record's type, and the types that a polymorphic call resolves, have only base types.

**Fix.** A table's own row is checked, since the planner knows its table. Left to try: carrying each field's domain in a
record's type, and each argument's into a polymorphic routine.

**Test.** `populated_subquery_row.sql`, `populated_variable.sql` and `polymorphic_domain.sql` in
`sqltest/testdata/known`.

**Known issue.** `json_populate_record` and its relatives do not check the columns' domains when they start from the row
of a view or a subquery, or from a routine's variable of a table's type. `pg_typeof` of a polymorphic parameter gives a
domain's base type.

**Cost.** None.
