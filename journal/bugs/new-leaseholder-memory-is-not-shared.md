# One transaction can hold a leaseholder's memory for locks against the others

Status: open.

**How it showed.** An idle transaction that has locked very many rows keeps most of what a leaseholder allows for locks.
A large transaction through another node then gets `53200`, although it is much smaller. Large commits share their limit
in the same way. Small transactions are not refused.

**Cause.** Those limits are first come, first served. [A node's own sessions give
way](k29-one-session-holds-the-pool.md), but a leaseholder knows nothing of roles, and stops no other node's transaction
for memory.

**Fix.** None has been tried. The leaseholder could ask the largest holder's gateway to stop it.

**Test.** `TestAnIdleHolderOfALeaseholdersMemoryGivesWayToASmallerOne` in `sim` is expected to fail.

**Cost.** None.

**Known issue.** A role whose open transactions lock very many rows can make others' large transactions fail with
`53200`, until it is ended with `pg_terminate_backend`. Payments are not refused.
