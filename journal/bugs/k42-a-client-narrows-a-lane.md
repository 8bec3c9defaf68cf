# K42. A client that raised `53000` narrowed a lane that others share

Status: fixed.

**How it showed.** `RAISE SQLSTATE '53000'` in a shipped transaction was taken for the executor's refusal, so the gateway
sent fewer transactions of that lane at once.

**Cause.** The reply did not say that a routine had raised the error.

**Fix.** It does. The item's other two parts are as in PostgreSQL. There too every listener reads one queue of all
notifications, so a flood slows them all, and an endless loop takes a core until `statement_timeout` or a cancellation.
SECURITY.md says that a role can use up a node's CPU.

**Test.** `TestARoutineCannotNarrowALaneByRaisingItsError` in `sql`.

**Cost.** Protocol: one more field of a shipped transaction's error.
