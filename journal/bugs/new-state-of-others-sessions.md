# Any role saw the state and the times of other roles' sessions

Status: fixed.

**How it showed.** `pg_stat_activity` showed an ordinary role when another role's session, transaction and statement had
begun, and what state it was in. PostgreSQL shows NULL.

**Cause.** Only the statement and the address were hidden.

**Fix.** Those columns are NULL too, unless the viewer has the session's role or is a superuser.

**Test.** `TestARoleDoesNotSeeWhatAnotherRolesSessionIsDoing` in `server/node`.

**Cost.** A monitor that counts other roles' sessions by state must log in as a superuser.
