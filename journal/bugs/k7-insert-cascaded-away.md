# K7. An acknowledged INSERT left no row

Status: fixed.

**How it showed.** `WITH closed AS (DELETE FROM accounts WHERE id = 1) INSERT INTO entries VALUES (7, 1)` committed, and
the cascade had deleted the new row. PostgreSQL fails with `23503`.

**Cause.** The new row's parent was looked for before the statement's own deletion was applied. And the work of foreign
keys was grouped by constraint, so a cascade could overtake a check.

**Fix.** If a statement may set off a cascade from a table, the parents in that table are looked for at its end. Checks
and cascades of one parent table keep the order in which they arose. As in PostgreSQL, a row that is inserted after its
parent's deletion, from the rows that this returned, still goes with the cascade.

**Test.** `sqltest/testdata/event_order.sql`.

**Cost.** Such a statement takes up to two more trips.
