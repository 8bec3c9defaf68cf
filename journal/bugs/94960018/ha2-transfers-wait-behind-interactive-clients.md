# HA2. Whole transfers wait behind interactive clients across a loss

**Status:** three causes are fixed, and a fourth is open.

**Who found it.** An independent test of recorded histories.

**How it showed.** 520 clients sent whole transfers to a few accounts, and 30 sent theirs one statement at a time, while regions fell silent in turn. About one whole transfer in a thousand or fewer took over 10 s, and the longest 15 s. Without the 30, the longest took 8 s.

**Causes,** by a trace of every slow transaction.

1. A member queued for up to 7 s for its rows, and gave them up when its group was refused for another member's row. That happened up to four times.
2. The executor returned a transaction for an exact commit, even after it had waited there for seconds. That then queued at its gateway for up to 18 s, and could not leave.
3. A transaction that had read a row `FOR SHARE` was sent back whenever the holder was a sharer too, and queued alone.
4. The 30 keep most of the 40 warm rows locked, and wait for each other in chains, for up to 12 s. A member that needs two such rows queues for them in turn, two or three times.

**Fix.** [One deadline](../../one-deadline.md) has the fixes of the first three, and what was tried for the fourth.

**Test.** `sim/stranded_test.go`. For the fourth cause, `TestAWholeTransferDoesNotWait10sBehindChainsOfInteractiveOnes` is expected to fail.
