# Four small silent differences that had been seen and not counted

Status: fixed.

**How it showed.** `SELECT pay_each() LIMIT 1`, of a function in SQL that returns a set, paid for every row. After ADD
COLUMN, an index on a function of the whole row returned rows twice. A BEFORE UPDATE trigger saw a generated column's
old value in NEW. `pg_typeof` gave a domain's base type.

**Cause.** Such a function runs at once; the index kept its old keys; and the other two were never looked at.

**Fix.** The first fails with `0A000` if it has written and rows are left unread, and the second always. The others
follow PostgreSQL.

**Test.** `sqltest/testdata/small_siblings.sql`.

**Cost.** None.
