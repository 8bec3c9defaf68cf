# G10. One COPY had an audit entry for each 16,384 rows

Status: fixed. Found by an independent test of the access rules.

**How it showed.** A COPY of 100,000 rows left seven equal entries.

**Cause.** It runs its plan for each batch, and each run made an entry.

**Fix.** Only the first batch does.

**Test.** `TestAStatementHasOneAuditEntryAtAnySize` failed without the fix.

**Cost.** None.

**The same mistake elsewhere.** REFRESH also runs in batches. It is in the test, and was right.
