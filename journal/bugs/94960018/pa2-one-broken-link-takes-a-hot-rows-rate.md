# PA2: one broken link takes a hot row's rate (partly fixed)

**Who found it.** An independent test of losses at the system's limits.

**How it showed.** With one link broken, a merchant took 220 to 250 of 500 payments a second, and they waited up to 42 s.

**Cause.** The gateway beyond the link chose another executor, and the two took the row from each other. Their late answers then narrowed every gateway's lane to 48.

**Fix.** A gateway reaches the executor by a detour, so there is one.

**What is left.** The merchant now takes about 465 a second, and payments wait 13 to 20 s in a fault of 35 s. Lanes still take a late answer for overload. With lanes that late answers never narrow, it took 496 a second and the longest wait was 4.1 s, but that gives up a guard against overload.
Raft takes no detour, so our guess is that the executor's replicas of the ranges led beyond the link are outdated, and members who read those need extra rounds. [Rule 1 of the design](../../busy-accounts.md) is to end it.

**Cost.** None was measured.

**Tests.** `TestOneBrokenLinkLeavesOneExecutor`. `TestALaneIsNotNarrowedByWaitsThatAreNoOverload` is expected to fail.
