# KB38. When a subscription's parts were undone, the feed could repeat a unique value

**How it showed.** A subscription applies a transaction that exceeds one commit in parts. One such transaction moved a
unique value from row 1 to row 800, and was then undone. Within the one transaction that the feed sent for all that, row 1
got the value back while row 800 still had it. The tables end up right. A subscriber of the feed that has the same unique
index would presumably stop with `23505`, though none was run.

**Cause.** `sql/subscription/revert.go` puts rows back in batches by key, and not in the reverse order of their changes.

**Fix** (`sql/feed/joined.go`). The feed leaves out parts that [are given up](5e2a1ea6/z4-subscription-withholds-after-a-loss.md), and the commits that undo them, which carry a mark.

**Test.** `TestNobodySeesAPartOfATransactionThatExceedsOneCommit` had this as an expected failure. It now also counts the feed's changes exactly.

**Cost.** The feed reads that stretch once more. Parts that 5e2a1ea6 has undone are sent as before.
