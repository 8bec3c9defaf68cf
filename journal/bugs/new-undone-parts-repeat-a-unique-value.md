# When a subscription's parts are undone, the feed can repeat a unique value

**How it showed.** A subscription applies a transaction that exceeds one commit in parts. One such transaction moved a
unique value from row 1 to row 800, and was then undone. Within the one transaction that the feed sent for all that, row 1
got the value back while row 800 still had it. The tables end up right. A subscriber of the feed that has the same unique
index would presumably stop with `23505`, though none was run.

**Cause.** `sql/subscription/revert.go` puts rows back in batches by key, and not in the reverse order of their changes.

**Fix.** None yet. The feed could leave out parts that were undone, together with their undoing.

**Test.** `TestNobodySeesAPartOfATransactionThatExceedsOneCommit` has this as an expected failure.
