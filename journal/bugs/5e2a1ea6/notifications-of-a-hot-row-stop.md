# The notifications of a hot row stopped coming

Status: fixed. The independent reproduction P4 found it, on a busy machine. It came with [F4's fix](f4-notifications-out-of-commit-order.md), so 5e2a1ea6 does not have it.

**How it showed.** Forty clients flipped one row and notified, 2,900 times a second. In five runs of seven the listener had 6,000 to 12,000 of some 44,000
notifications, 20 s after the last. 5e2a1ea6 passed three of three.

**Cause** (read). All the members of a group have one timestamp, and a poll asked for their versions with a span for each. A poll that is late has more rows, and so is
later still. Once it outlasts its 10 s, its cursor never moves again.

**Fix.** It asks with one span for each sender's shard.

**Test.** `TestNotificationsOfOneTimestampComeInTheOrderOfTheirCommits` in `sql/notify` counts the spans. Side by side on a crowded machine, the reproduction
failed four times of four without the fix, and never with it. On a quieter one both builds passed four of four.

**Cost.** None.
