# T20. statement_timeout fired at a Sync that came later

Status: fixed.

**How it showed.** An INSERT in a pipeline finished at once. A Sync that came after more than `statement_timeout` got
`57014`, and rolled it back.

**Cause.** The commit shared the last statement's deadline, even that of an earlier batch.

**Fix.** The deadline ends with its batch.

**Test.** `TestAStatementsTimeoutDoesNotReachALaterSync` in `sql`.

**Cost.** None.
