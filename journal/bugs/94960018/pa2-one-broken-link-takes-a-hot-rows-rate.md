# PA2: one broken link takes a hot row's rate

**Who found it.** An independent test of losses at the system's limits.

**How it showed.** With one link broken, a merchant took 220 to 250 of 500 payments a second, and they waited up to 42 s.

**Cause.** The gateway beyond the link chose another executor, and the two took the row from each other. Their late answers then narrowed every gateway's lane to 48.

**Fix.** A gateway reaches the executor by a detour, so there is one. That alone left the merchant at 465 a second, with waits of 13 to 20 s. So a late answer no longer narrows anything: see [rows' accounts](../../rows-accounts.md).
A detour also stays round a link that keeps failing, and an executor whose links are lossy gives up its job.

**Cost.** A payment that has been at such an executor for a second is withdrawn, and gets `40003` if the executor does not answer in another.

**Tests.** `TestOneBrokenLinkLeavesOneExecutor`, `TestNoPaymentWaitsLongUnderAnyOneBadLink`, `TestAnExecutorWhoseLinksKeepBreakingIsPassedOver` and `TestARowIsNotNarrowedByWaitsThatAreNoOverload`.
