# TO3. The feed sends parts that were given up, when it sends their table anew

Status: fixed. Found by an independent test of the connectors' fixes. It is a regression of the fix of Z4, as the copy stays equal on 5e2a1ea6.

**Promise.** No feed sees a subscription's parts, and a copy that follows the feed stays equal to the table after a rewrite.

**How it shows.**

1. Set up [TO1](to1-copy-replaces-a-row-during-undoing.md). Let `accounts` refer to `code` of a local table `kinds (id int PRIMARY KEY, code text UNIQUE)` with one row.
2. Have PostgreSQL subscribe to both tables at the node, and interrupt the large transaction.
3. During the undoing, run `ALTER TABLE kinds ALTER id TYPE bigint USING id + 10`.

The node ends with its 300 old accounts. PostgreSQL lacks 100 of them, and has 100 others with values that never committed here. No error is shown.
If the ALTER comes after the undoing, the two are equal.

**Cause (read).** Such a rewrite has the feed truncate the tables that refer to it, and send all their rows. `decoder.eachRow` in `sql/feed/rewrite.go` reads those
with no shield, and so finds the parts. The commits that undo them are then left out of the feed.

**Fix.** Where a key's version is such a part, the feed takes the row from before the parts (`feed/undoing.go`). A feed that
lags until that history is gone stops with an error.

**Test.** `TestATableThatIsSentAgainHasNoPartsThatAreBeingUndone` fails without the fix.
