# C2. A skipped transaction still truncated its tables

**Found by** an independent test of the connectors.

**How it showed.** A reload of a table was too large for one commit, and broke a constraint. After `SKIP` the table was empty.

**Cause.** Only the translation of rows looked at the position to skip. A transaction that goes by parts truncates, and restarts sequences, without that.

**Fix.** `applier.admit` empties such a transaction as it leaves the queue, before any way of applying it.

**Test.** `TestASkippedTransactionTruncatesNothing`, which checks the sequence too, and was seen to fail without the fix.

**Cost.** None.
