# NB2. Leaving a queue started a timeout afresh

**Status:** fixed in a52be817. It came with 9a7215a7 and 15cfa870, so no release has it.

**Who found it.** An independent test of [the ways out of a queue](../../one-deadline.md#the-ways-out-of-a-queue).

**How it showed.** A whole transaction of several statements, which the executor had sent back, waited in a moving queue. Under a `statement_timeout` of 2.5 s it got `57014` after 7.4 s.
Under a `lock_timeout` of 2.5 s it committed after 7.5 s.

**Cause.** It left the queue twice, to be shipped again. Only a lone statement keeps its deadline from run to run, so each run had a new timer.

**Fix.** A transaction stays in its queue under a timeout that its next run would start afresh.

**Cost.** Such a transaction does not rejoin the groups, so it can stay in a slow queue until its timeout.

**Test.** `TestATransactionLeavesNoQueueUnderATimeoutThatWouldStartAfresh` in `sql/session`.
