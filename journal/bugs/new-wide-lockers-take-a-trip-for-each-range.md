# Two transactions that locked the same many ranges took a round trip for each

Status: fixed.

**How it showed.** Two clients each updated all rows of 1,000 ranges at once. One took 80 s, where alone it takes 1 s,
and all other writers of those rows queued behind it.

**Cause.** Each had got some of the locks. The one that gave way then asked for one range at a time.

**Fix.** It asks for its first range alone, and then for eight times as many each time. If it must give way again, it
gives that batch up and starts from one range.

**Test.** `TestTwoTransactionsThatLockTheSameManyRangesBothCommitSoon` in `sim`.

**Cost.** None.
