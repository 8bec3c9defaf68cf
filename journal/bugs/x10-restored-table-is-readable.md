# X10. `restore --table` showed every tenant's rows to the application's role

Status: fixed.

**How it showed.** With `ALTER DEFAULT PRIVILEGES`, the restored table got those grants, and it has no policies.

**Cause.** It is made by a plain CREATE TABLE.

**Fix.** The transaction that creates the table revokes all that it was given.

**Test.** `TestARestoredTableHasNoDefaultPrivileges` in `server/node`.

**Cost.** None.
