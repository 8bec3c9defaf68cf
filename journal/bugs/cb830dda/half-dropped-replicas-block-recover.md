# A range can stay without a leader after `recover`

Status: open. It was seen once, in the simulator, and no data was lost.

**How it showed.** At d559c6e6, one of 600 disasters ended with `not within 40s: every range has a leaseholder`. The same
kind of episode passed 1,200 seeds at a2d16f61. The seed no longer fails at later commits, whose schedules differ.

    go test ./internal/sim -run '^TestSeeds$' -episode disaster -first 51000509 -seeds 1 -stories 1

**Cause** (read from that run's state). Two survivors had dropped their replicas of the range, and crashed before they
had written the tombstones. Their logs still set the least log that may be elected. The only replica that was left was
behind, from before a split, and could not meet that bound. None of that code had changed since a2d16f61.

**Test.** None yet.
