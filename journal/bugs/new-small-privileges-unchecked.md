# A role was shown, and allowed, a little more than in PostgreSQL

Status: fixed.

**How it showed.** In 26,000 trials of statement, object and grant on both systems. `information_schema` listed every
table, routine and grant to every role. `lastval()` gave a value that a definer had drawn from a sequence on which the
role had no privilege, and UPDATE alone allowed `currval`. LOCK TABLE in its three weakest modes, and CHECKPOINT, needed
no privilege, although they do nothing here. A lock of a view or of a partitioned table left out what lies beneath it, and
LIKE needed no SELECT. `has_table_privilege` and its kin took any word for a privilege, and said false for an unknown
OID, for an owner's GRANT OPTION and for built-in functions. ALTER DEFAULT PRIVILEGES was refused after SET ROLE.

**Cause.** Each check was missing.

**Fix.** They are PostgreSQL 15's.

**Test.** `shown_to_a_role.sql` and `privilege_inquiries.sql` in `sql/sqltest`, recorded from PostgreSQL.

**Cost.** None.
