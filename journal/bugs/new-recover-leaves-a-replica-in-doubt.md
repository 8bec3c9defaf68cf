# After `recover`, a range whose last replica had rebooted could stay unavailable for ever

Status: fixed.

**How it showed.** In 2 of the first 600 seeds of the simulator's episode `disaster` (1127 and 1159 at 60a8099). A
rebooted survivor had the only replica of some keys. It stayed in doubt, however often `recover` was run.

**Cause.** Another survivor had dropped its replica, on news of a merge or of its removal. Such a node answers no poll,
lest old voters bring a range back that has ended. But the range that had taken those keys over had no survivor.

**Fix.** It answers once an operator has written off the poller's majority. The poller can then only bid, and no survivor
consents that has a later range at its first key.

**Test.** `TestASurvivorAnswersThePollOfARangeThatItThinksHasEnded` in `kv/replica`, with a planted bug. Those two seeds
pass, and 1,198 more.

**Cost.** None.
