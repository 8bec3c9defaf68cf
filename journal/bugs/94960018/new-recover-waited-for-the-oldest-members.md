# `recover` waited for the oldest members

Status: fixed before any release had it. The case of [WA1](wa1-recover-never-ends-the-wait.md) showed it, in two runs of about forty.

**How it showed.** Four of five regions were lost, and nodes 1, 6 and 7 were left. After `recover` they had time, but the first node's ranges never took a write.

**Cause.** A sole voter commits only once another member has stored a step of its timeline. It told only the five oldest members, of which the other four were gone, and it did without only if no other member at all was live.

**Fix** (`keepTimeline` in `server/core/history.go`). If none of those is live, it tells the oldest member that is.

**Cost.** None.

**Test.** `TestAnOverrideWorksIfOnlyTheFirstOfTheOldestMembersSurvives` in `sim`.
