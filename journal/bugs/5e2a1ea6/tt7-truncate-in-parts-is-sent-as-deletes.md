# TT7. A TRUNCATE that is applied in parts reaches the feed as deletions

Status: fixed. Found by an independent test of the clients and connectors. 5e2a1ea6 has it too. It is BL3 in another form.

**Promise.** A publication sends the operations that it names.

**How it shows.**

1. A node with `--memory 256MiB` subscribes to `entries`, and to `a` and `b`, which have rows 1 and 2.
2. PostgreSQL follows the node's `a` with `publish = 'insert, update, delete'`, and its `b` with `publish = 'insert, truncate'`.
3. One transaction of the source truncates both, inserts row 3 into each, and inserts 14,000 entries of 20 KB.

The copy of `a` loses rows 1 and 2, and the copy of `b` keeps them. That was so in two runs of two, with no fault. With 100 entries both are right.

**Cause (read).** `truncateWithheld` in `sql/subscription/parts.go` deletes the rows one by one, and nothing tells the feed that they stand for a truncation.

**Fix.** Feeds leave out the commits that delete those rows. One more commit then marks the tables as truncated, and feeds send that, unless the parts are given up.
Our first try counted the truncation in the table's definition. That failed, as a definition must not change while its table takes parts.

**Test.** `TestAFeedSendsATruncationThatIsAppliedInPartsUnlessItIsUndone` fails without the fix. The cost is that commit.
