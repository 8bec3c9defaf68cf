# SA11: the audit log's past had a password

**Who found it.** An independent test of privileges, policies and logs.

**How it showed.** A procedure wrote to an audited table, committed, and then set a password. An auditor read the first entry's parameters with `regionfast.as_of`.

**Cause.** The entry was committed whole and overwritten later, and its old version stayed.

**Fix.** From a procedure's first COMMIT on, its entries have only [the text that any log may keep](../../what-text-is-kept.md). They get the rest when the call has succeeded without setting a password.

**Cost.** Such a call reads and writes each of its entries once more at its end, unless it has no arguments. If it fails, its committed entries never get its arguments.

**Tests.** `TestAProcedureThatCommitsMidwayNeverCommitsAPassword`.
