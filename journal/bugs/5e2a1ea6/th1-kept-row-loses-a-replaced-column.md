# TH1. A migration that replaces a column commits NULL from a `%ROWTYPE` variable

Status: fixed. Found by an independent test of the fixes of forks, keys and rows. It came with [the fix of PG3](pg2-rows-kept-their-old-columns.md).

**How it shows.** On one node, with no fault, this commits NULL and reports no error. PostgreSQL 15 and 5e2a1ea6 store the amount.

```sql
DO $$ DECLARE r fee%ROWTYPE; BEGIN
  SELECT * INTO r FROM fee;
  ALTER TABLE fee DROP amount;  -- or RENAME amount TO old
  ALTER TABLE fee ADD amount bigint;
  UPDATE fee SET amount = r.amount * 100;
END $$;
```

If another column is renamed to `amount`, that one's value is committed. If no column takes the name, `r.amount` fails with `42703`.
A variable that is declared as `record` is right in all of these.

**Cause.** `frame.follow` in `sql/routine/kept.go` carries a variable that holds a value to the new columns, so `r.amount` names the
new one. In PostgreSQL, a field's name went by the columns that the variable had when it was assigned.

**Test.** `fields_of_replaced_columns.sql` in `sql/sqltest` fails without the fix.

**Fix.** A statement that names a field whose column has lost that name sees the variable as it was given. If it uses the
whole row too, it fails with `0A000`. Assigning one field no longer drops the others that have no column any more.

**Cost.** None.
