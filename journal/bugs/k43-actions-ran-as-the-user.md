# K43. A foreign key's action ran as the user

Status: fixed.

**How it showed.** A BEFORE trigger that a cascade fired saw the user as `current_user`, and so was refused tables that
only its own table's owner may write. PostgreSQL runs the action as that owner.

**Cause.** The action's plan ran in the user's statement, with nothing changed.

**Fix.** It runs as the owner of the table that it changes. AFTER triggers are only queued by it, and run as the user, as
in PostgreSQL 15. The item's other half is no bug: `regionfast.as_of` exists to read deleted rows, PostgreSQL has nothing
to compare it with, and it needs today's privileges. SECURITY.md now says so.

**Test.** `actions_as_owner.sql` in `sql/sqltest`, recorded from PostgreSQL.

**Cost.** None.
