# X6. The audit log named the wrong statement for a refusal

Status: fixed.

**How it showed.** `BEGIN; DELETE FROM salaries; COMMIT` was logged as a refusal of `BEGIN`.

**Cause.** The entry fell back on the transaction's first step.

**Fix.** The session notes which step failed, also when another node ran the transaction.

**Test.** `TestARoleCannotKeepItsStatementOutOfTheAuditLog` in `server/node`.

**Cost.** None.
