# After `recover`, a range whose last replica was out of date could stay unavailable for ever

Status: fixed.

**How it showed.** In 2 of the first 600 seeds of the simulator's episode `disaster` (1127 and 1159 at 60a8099). A
rebooted survivor had the only replica of some keys. It stayed in doubt, however often `recover` was run.

**Cause.** Another survivor had dropped its replica, on news of a merge or of its removal. Such a node answers no poll,
lest old voters bring a range back that has ended. But the range that had taken those keys over had no survivor.

**Fix.** It answers once an operator has written off the poller's majority. The poller can then only bid, and no survivor
consents that has a later range at its first key.

Seed 130022173 at fb2870b had a sibling. The last replica had missed the range's move off two other survivors, and so by its
own list had a majority, and never bid. Now any replica without a leader bids, and does not count survivors that answer
that they have dropped theirs.

**Test.** `TestAnOverrideDoesNotCountOnSurvivorsThatHaveLeftTheRange` in `sim`, and
`TestASurvivorAnswersThePollOfARangeThatItThinksHasEnded` in `kv/replica`, with planted bugs. Those seeds pass.

**Cost.** Protocol: a consent has one more flag.
