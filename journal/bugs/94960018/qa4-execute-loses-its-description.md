# QA4. EXECUTE loses its description

Status: fixed. An independent test of SQL's answers found it, on one node with no fault.

**How it showed.** An `EXECUTE` that had waited for a migration sent rows with no description, so libpq reported an error for a debit that was made.

**Cause.** A statement that was planned again took back all the answers of its step, also those that had come before its query began.

**Fix.** It takes back only its own. It now also forgets an idempotency key that it has set, so a function that makes its key up no longer gets `25001`.

**Cost.** None is known.

**Test.** `TestAnExecuteThatIsPlannedAgainKeepsItsDescriptionAndNotices` and `TestAStatementThatIsPlannedAgainMayMakeUpAnotherKey` in `sql/session`.
