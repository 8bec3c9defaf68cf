# HA2. Whole transfers wait behind interactive clients across a loss

**Status:** open.

**Who found it.** An independent test of recorded histories.

**How it showed.** 520 clients sent whole transfers to a few accounts, and 30 sent theirs one statement at a time, while regions fell silent in turn. About one whole transfer in a thousand or fewer took over 10 s, and the longest 15 s. Without the 30, the longest took 8 s.

**Cause.** It has not been traced. [Turns between groups and single lockers](la3-whole-transfers-wait-out-the-queue.md) did not end it: one later run, on busy cores, still had a wait of 16 s. It may be the same as [an earlier bug](../5e2a1ea6/payments-wait-long-among-hot-rows.md).

**Test.** None in the project shows it yet.
