# An idle range that waited for the time servers to spread never went on

Status: fixed.

**How it showed.** In seed 208002033 of `TestAnOverrideKeepsEveryOldRowThatASurvivorHas`, a range was left with four voters
in three regions. It stayed degraded, and would not have survived the loss of the region that had two of them.

**Cause.** A step that lets a range survive more than the cluster's time does [waits](../two-lost-disks.md), for a minute at
most. Such a range was looked at again only because it had learners. One that merely had a voter to drop asked for no tick.

**Fix.** It counts as moving while it waits, like one with learners.

**Test.** `TestAnIdleRangeThatAwaitsTimeToDropAVoterLooksAgain` in `kv/replica`. The seed passes.

**Cost.** It keeps one of its shard's places for moves meanwhile.
