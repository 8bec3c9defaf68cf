# LA3: whole transfers waited out the queue of interactive ones

**Who found it.** An independent test of the system at its limits.

**How it showed.** With 65 interactive clients on one row, whole transfers to it waited up to 16.9 s.

**Cause.** A recall queued by age like any locker, so the groups had one turn in each length of the queue.

**Fix.** A recall is passed over for at most six single lockers. [The design](../../busy-accounts.md) has the other shares that were tried.

**Cost.** The single lockers give up one turn in seven.

**Tests.** `TestGroupsAndSingleLockersTakeTurns`.
