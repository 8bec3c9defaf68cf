# Two pieces of advice destroyed data

Status: fixed.

**How it showed.**
The recipe in `docs/recovery.md` that repairs balances made one of 100 into 200. And each node of a cluster whose
folders were too old for a new binary said to empty its folder.

**Cause.**
In `WHERE account = id`, `id` is that of `entries` if that has one. The refusal was written for one node of many.

**Fix.**
The recipe qualifies every column. The refusal says to keep the folder, and to move the data with a backup. The other
messages that advise emptying a folder say that other nodes must be serving all the data.

**Test.** `TestTheRecipeThatRepairsBalancesDoes` in `server/node` runs the recipe from the page. `TestUnusableFolderIsRefused`
in `disk/datadir` has the messages.

**Cost.**
None.
