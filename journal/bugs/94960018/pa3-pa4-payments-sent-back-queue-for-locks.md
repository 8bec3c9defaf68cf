# PA3 and PA4: payments that were sent back queued for a hot row's lock

**Who found it.** An independent test of losses at the system's limits.

**How it showed.** After a `LOCK TABLE` of 2 s (PA4), or three short cuts of the executor (PA3), a merchant took about seven payments a second. They waited 17 to 27 s.

**Cause.** The executor sent members back, and a transaction was shipped only once. If the cause had gone by the time that it ran at its gateway, it took real locks, and could not leave their queue.

**Fix.** The executor says whether the reason passes. If so, the transaction starts afresh, and may be shipped up to five more times. [The design](../../busy-accounts.md) has the details, and a first attempt that failed.

**Cost.** A payment may pause for 3.75 s in all. While the table is locked, each is shipped several times.

**Tests.** `TestAMemberThatIsSentBackForAPassingReasonIsShippedAgain` forces the race. `TestAMemberThatMeetsALockedTableIsDeferredIfItCanWait` uses a real `LOCK TABLE`.
