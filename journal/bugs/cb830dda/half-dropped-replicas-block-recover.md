# A range can stay without a leader after `recover`

Status: fixed. It was seen once, in the simulator, and no data was lost.

**How it showed.** At d559c6e6, one of 600 disasters ended with `not within 40s: every range has a leaseholder`. The same
kind of episode passed 1,200 seeds at a2d16f61. The seed no longer fails at later commits, whose schedules differ.

    go test ./internal/sim -run '^TestSeeds$' -episode disaster -first 51000509 -seeds 1 -stories 1

**Cause** (read from that run's state). Two survivors had dropped their replicas of the range, and crashed before they
had written the tombstones. Their logs still set the least log that may be elected. The only replica that was left was
behind, from before a split, and could not meet that bound. None of that code had changed since a2d16f61.

A bid for the range should have ended that. But a node says that it has left a range only if it has the tombstone, so the
bidder still counted both survivors towards a majority, and never carried on alone.

**Fix** (`repair/unsaferecovery.go`). A node that has a range's log and no replica also counts as having left, if the bidder's
snapshot is of no use to it. That is so if the log begins beyond the end of the bidder's, or if the node holds a range that has
split off since. A survivor with a better replica stays silent, so no bid succeeds where another snapshot could have helped.

| Other design (by argument) | Why it lost |
| --- | --- |
| Sync the tombstone before the state is deleted | A restart needs the log until the halves of its splits are flushed. And a crash amid a first snapshot leaves such a log too. |
| Count every node that has no replica as gone | A node that is about to get a snapshot may have the only copy of the last commits in its log. |

**Tests.** `TestAnOverrideDoesNotCountOnSurvivorsThatHaveOnlyALog` in `sim` has the log that begins too late, and failed without the fix.
The seed above has the newer range, and passes at d559c6e6 with the fix. No test on today's code has that second case.
