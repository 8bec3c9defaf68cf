# UA11. A payment is lost after a caught conflict

Status: fixed. An independent test of a ledger team's work found it, on one node with no fault.

**How it showed.** A nested block caught `40001`. The `RELEASE` after its `ROLLBACK TO` got `40001` again, which psycopg and Django hide. COMMIT answered `ROLLBACK`, and
four payments of four were reported as made and not stored.

**Cause.** Every statement but `ROLLBACK TO` was followed by a validation, which kept failing.

**Fix.** [Housekeeping](../../housekeeping-never-fails.md) is not validated, so the COMMIT gets the error.

**Cost.** None is known.

**Test.** `TestHousekeepingNeverFailsAndTheCommitTellsOfARuinedTransaction` in `sql/session`. The store in memory does not keep a caught conflict, so there only its
timeout takes this path. `TestSessionsAreToldWhatPostgreSQLTellsThem` in `server/node` has the conflict.
