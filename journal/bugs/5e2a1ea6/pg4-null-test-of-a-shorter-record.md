# PG4. A record that shared a column with a wider one failed `IS NOT NULL`

Status: fixed. Found by an independent run of PostgreSQL's own test suites.

**How it showed.** `WHERE party IS NOT NULL` dropped the shorter records of a UNION. The row of a table with no columns
failed `IS NULL`.

**Cause.** The test went by the fields of the widest record, and a missing field read as NULL.

**Fix.** For a record of no named type, it goes by the fields of each value. `json_populate_record` had
[the same mistake](sl13-populating-widens-a-record.md).

**Test.** `null_tests_of_mixed_records.sql`, which fails without the fix.

**Cost.** Such a test is not run by the workers of a sweep.
