# M8. A Query that failed right after extended messages hung the connection

Status: fixed.

**How it showed.** After Close, Parse or Execute with no Sync, a Query that failed got no ReadyForQuery, and later ones
were dropped.

**Cause.** What to skip after an error was chosen by the transaction's first step.

**Fix.** It is chosen by the step that failed.

**Test.** `TestAQueryThatFailsAfterExtendedMessagesIsFinished` in `sql`.

**Cost.** None.
