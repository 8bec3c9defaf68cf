# LD1. After a long pause, a transaction found its own table empty and committed

Status: fixed. Found by an independent test of earlier leads.

**How it showed.** A transaction copied 20,000 rates to a temporary table, and its node was paused for 250 s. It then deleted the rates, inserted none from the copy,
dropped that, and committed.

**Cause.** Another node had taken the load for dead, and discarded its rows. A range says nothing of discarded rows, and the commit checked only the loads that its catalog still used.

**Fix.** No answer leaves a transaction unless each of its loads has given a sign of life within a minute, or gives one now. Others wait for two minutes of silence, and
look at the sign of life again in the transaction that abandons the load. The commit relies on no clock: it locks and checks the note of every load that was begun.

**Tests.** `TestATransactionNeverFindsItsDiscardedLoadEmpty` and `TestATransactionThatMayHaveReadADiscardedLoadNeverCommits` failed without the fix.
`TestALoadThatWakesInTimeIsNotAbandoned` is for the second look.

**A wrong first try.** The check returned a plain `40001`. Only a conflict takes back the rows before it, so the client still got a count of 0 ahead of the error.

**Cost.** A reading of the clock for each statement after a load. The transaction fails even if it no longer needs that load.

**The same mistake elsewhere.** A load that was replaced or undone, and the test for an unsafe recovery, pass through both checks.
