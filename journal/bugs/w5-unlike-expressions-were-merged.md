# W5, W6. Expressions that differ were taken for the same

Status: fixed.

**How it showed.** Under DateStyle DMY, `day >= '02/01/2025'` read a partial index for `day >= '2025-02-01'`, and lost rows. Two sums
over `jsonb_populate_record` with different row types were computed as one.

**Cause.** Two literals of dates were compared under two zones, but only as month, day and year. All records have one OID, and
types were compared by that.

**Fix.** `plan/equal.go` compares dates under all three orders, and records by their types and fields, at any depth. The same hunt
found three more. A polymorphic routine was taken to give the same for a domain as for its base. So was a user's aggregate, even for
two widths of integer. And `ON CONFLICT ... WHERE` ignored the instants in an index's condition, so it could swallow a conflict in
another index.

**Wrong guess.** To demand the same instant for `ON CONFLICT` seemed right. But PostgreSQL also takes an index whose bound is wider,
which we had done by accident. That is now done on purpose.

**Test.** `same_under_every_setting.sql` in `sqltest/testdata`, with PostgreSQL's answers.

**Cost.** A date whose meaning depends on DateStyle matches no partial index.

**Found by a second reader.** A plan is shared between time zones, so `ON CONFLICT` took an instant with no zone for any other
within 16 hours of it, and a date under any DateStyle. With one unique index for the morning and one for the evening, an upsert that
named the morning's updated the evening's row, where PostgreSQL gives `23505`. The plan now keeps every index that could fit, and each
run reads the literals under its own settings (`exec.Index.IsInferred`). That costs only upserts whose literals need it a reading of
them for each row. The test is `arbiters_under_each_setting.sql`.

[A later attack](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.
