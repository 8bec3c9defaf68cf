# SA10: views showed keys of a database that the role could not connect to

**Who found it.** An independent test of privileges, policies and logs.

**How it showed.** A table was granted to PUBLIC in a database that only its tenant may enter. Another tenant saw its keys in `pg_locks` and `regionfast.lock_waits`.

**Cause.** The views span all databases, and checked the table and its schema but not CONNECT.

**Fix.** All three views that show keys ask `access.SeesKeys`.

**Cost.** None.

**Tests.** `TestAViewShowsNoKeyOfADatabaseThatTheRoleMayNotEnter`.
