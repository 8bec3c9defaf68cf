# SL13. `json_populate_record` widened a record that shared a column with a wider one

Status: fixed. An independent run of PostgreSQL's own test suites saw it, and [the fix of PG4](pg4-null-test-of-a-shorter-record.md) left it.

**How it showed.** In a UNION of `row(1, 2)` and `row(1, 2, 3)`, the first came out with three fields.

**Cause.** The function went by the column's type, which has the fields of the widest record.

**Fix.** For a record of no named type it goes by the value's own fields.

**Test.** `populating_mixed_records.sql` in `sql/sqltest` fails without the fix.

**Cost.** None.
