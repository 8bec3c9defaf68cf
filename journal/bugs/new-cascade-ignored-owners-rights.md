# A foreign key's action changed a table that its owner might not change

Status: fixed.

**How it showed.** In a random test of privileges against PostgreSQL 15. After `REVOKE UPDATE, DELETE ON entry FROM` its owner,
as is done to keep a table append-only, deleting an account still deleted its entries by `ON DELETE CASCADE`. PostgreSQL fails
with `42501`.

**Cause.** The action ran as the table's owner, who was taken to hold every privilege. An owner only starts with them.

**Fix.** Before an action runs, the owner must hold SELECT on the table, and DELETE or UPDATE.

**What still differs.** PostgreSQL also refuses the mere check of a foreign key if a table's owner lacks SELECT or UPDATE on it.
We do not, since a check changes nothing.

**Test.** `writers_rights.sql` in `sql/sqltest`, recorded from PostgreSQL. Without the fix, seven of its steps fail.

**Cost.** One check for each action on a table that `admin` does not own, as for a statement in a SECURITY DEFINER routine; it was
not timed. A GRANT to that owner, or a REVOKE, now fails the open transactions that have run such an action with `40001`.
