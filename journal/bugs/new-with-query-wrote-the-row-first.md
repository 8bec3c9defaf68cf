# A row that a WITH query had just written was written again, and its index was left wrong

Status: fixed.

**How it showed.** `WITH d AS (DELETE ... WHERE id = 1 RETURNING v) UPDATE t SET v = (TABLE d) WHERE id = 1` brought the
row back without its index entries, so that reads through an index missed it. With an UPDATE in WITH, an entry was left
for a value that the row no longer had, or both additions were made. Upserts and MERGE did the same.

**Cause.** A WITH query runs when it is first read. The statement asked whether it had written the row already before it
evaluated SET, and not after.

**Fix.** It asks again, and skips the row, as PostgreSQL does. MERGE fails with `21000`. Changes that commute are looked
at again just before they are made, and noted before any RETURNING.

**Test.** `with_writes_first.sql` in `sqltest/testdata`.

**Cost.** One more look in memory for each row that is updated.
