# One transaction could hold a leaseholder's memory for locks against the others

Status: fixed.

**How it showed.** An idle transaction that had locked very many rows kept most of what a leaseholder allows for locks.
A large transaction through another node then got `53200`, although it was much smaller, for as long as the first stayed
open. Small transactions were not refused.

**Cause.** That limit was first come, first served. [A node's own sessions give
way](k29-one-session-holds-the-pool.md), but a leaseholder knew nothing of roles.

**Fix.** A request for locks names its role. A leaseholder that has no room applies the rule of K29, and asks the largest
holder's gateway to end that session with `53200`. It asks again every 2 s. Meanwhile the smaller transaction may pass
the limit by a quarter. No lock is taken from a transaction that goes on.

The limit on [large commits](new-large-commits-from-many-nodes.md) stays first come, first served: nobody can sit idle
on it, and a commit that is under way cannot be stopped.

**Test.** `TestAnIdleHolderOfALeaseholdersMemoryGivesWayToASmallerOne` in `sim`, with three planted bugs, and
`TestASessionGivesWayWhenALeaseholderAsks` in `sql`.

**Cost.** Protocol: two bytes or so in a request for locks, and one more kind of question.
