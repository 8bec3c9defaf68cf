# TT1. A table that leaves its publication sends half of a subscription's transaction

Status: fixed. Found by an independent test of the clients and connectors. 5e2a1ea6 has it too.

**Promise.** A feed has whole transactions, and nothing that was rolled back.

**How it shows.**

1. A node with `--memory 256MiB` subscribes to `entries` and to 300 `accounts`. PostgreSQL follows its publication of `accounts`.
2. One transaction of the source deletes 100 accounts, zeroes the others, and inserts 30,000 entries of 20 KB.
3. Once the log says "applied in parts", run `ALTER PUBLICATION ... DROP TABLE accounts`, and disable the node's subscription.

The node keeps its 300 accounts. Its subscriber has 200 with no money, a state that never committed here. That was so in three runs of three.
The two are equal if the ALTER comes after the undoing, or if another withheld table stays published.

**Cause (read).** `decoder.decode` in `sql/feed` ends the joined transaction as soon as no published table is taking parts, and takes that for its commit.

**Fix.** The feed awaits the end of each transaction of which it has seen a part, whatever is published by then.

**Test.** `TestPartsThatAreGivenUpLeaveNothingInAFeedOrASequence`.
