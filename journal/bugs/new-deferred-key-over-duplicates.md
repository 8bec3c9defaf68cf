# A deferred unique constraint could be added over duplicates

Status: fixed.

**How it showed.** A generated history showed it. In a transaction, `ADD UNIQUE ... INITIALLY DEFERRED` succeeded on a
table with duplicates, and only the commit failed. PostgreSQL fails at once.

**Cause.** The entries of the old rows were checked like those of new ones.

**Fix.** A backfill and a rewrite check theirs at the end of the statement.

**Test.** `deferred_key_on_old_rows.sql` in `sqltest/testdata`.

**Cost.** None.
