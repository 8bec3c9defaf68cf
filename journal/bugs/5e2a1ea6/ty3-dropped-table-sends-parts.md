# TY3. A table that is dropped sends half of a subscription's transaction

Status: fixed. Found by an independent test of the drivers and connectors. It is [TT1](tt1-unpublishing-sends-parts.md) in another form.

**Promise.** A feed has whole transactions, and nothing that was rolled back.

**How it shows.**

1. A node with `--memory 256MiB` subscribes to `entries`. PostgreSQL follows the node's publication of all tables.
2. One transaction of the source inserts 30,000 entries of 20 KB, whose amounts add up to zero.
3. Once the log says "applied in parts", run `DROP TABLE entries` on the node.

The node's table never showed a row. Its subscriber commits the first parts, 554 rows in one run, whose sum is not zero. That was so in two runs of two.
It gets none if the subscription is dropped first.

**Cause (read).** `awaitsParts` and `noteGivenUp` in `sql/feed/joined.go` look only at the tables that the catalog still has. So the drop of the last withheld table passes for the commit.

**Fix.** The feed takes the parts of a dropped table as given up, and counts anew without them. If the transaction goes on in other tables, it is sent as if the drop had come first.

**Test.** `TestATableThatIsDroppedAmidPartsLeavesNoneInAFeedAndNoHold`, which was seen to fail without the fix.
