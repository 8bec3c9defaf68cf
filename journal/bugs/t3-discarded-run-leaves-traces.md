# T3, T15. A discarded run left its notifications and settings behind

Status: fixed.

**How it showed.** A deferred trigger that ran twice notified a balance that never existed, or skipped its work because
of a setting from its first run. A DO block that tests whether a custom setting exists inserted nothing.

**Cause.** Deferred checks and schema changes let package kv run them again without putting the session back. No rerun
put back the set of custom settings that exist.

**Fix.** Every statement that may run again goes through `startOver`. That now also restores the custom settings that
exist, `currval` and `lastval`, LISTEN and read-only mode, and releases the advisory locks that only a discarded run
asked for. A whole transaction that runs again, and a statement that is planned again, restore the first two as well.

**Test.** `TestADiscardedRunOfAStatementLeavesNothing` and `TestADiscardedRunOfATransactionDefinesNoSetting` in `sql`.

**Cost.** None.
