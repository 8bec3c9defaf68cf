# W8. DROP DATABASE dropped a database that was in use

Status: fixed.

**How it showed.** The statement succeeded while another session was connected, and that session's tables vanished.

**Cause.** Nothing looked for sessions.

**Fix.** It asks every live node, and waits five seconds for sessions that are leaving, as PostgreSQL does. It then fails
with `55006`, as it does if a live node has not answered. `WITH (FORCE)` ends the sessions. The wait comes before the
catalog's lock, so a session that connects in the moment between the last look and the commit is not seen.

**Test.** `TestADatabaseInUseOnAnotherNodeIsDroppedOnlyByForce` in `server/node`.

**Cost.** One round trip to the farthest node.
