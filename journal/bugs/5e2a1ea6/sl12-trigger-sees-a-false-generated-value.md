# SL12. A BEFORE UPDATE trigger saw another's value in a generated column

Status: fixed. An independent run of PostgreSQL's own test suites saw it.

**How it showed.** One trigger assigned to a generated column of `NEW`, and the next copied that to another column. It stored that value, where PostgreSQL stores NULL.

**Cause.** Generated columns were made NULL before the first trigger and after the last.

**Fix.** They are made NULL after each.

**Test.** `generated_between_triggers.sql` in `sql/sqltest` fails without the fix.

**Cost.** None.
