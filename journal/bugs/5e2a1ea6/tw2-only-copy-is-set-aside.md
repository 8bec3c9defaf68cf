# TW2. A founder sets the only copy of its rows aside, and says to delete it

Status: open. Found by an independent test of the fixes of old folders and connectors. [The second fix of TL3](tl3-resumed-founder-rejoins.md) brought it, and names the wait as a cost.

**The promise.** [The manual](../../../docs/operations.md) says to start an old copy as usual, and to delete `outgrown-NUMBER` unless the copy has served clients.

**To repeat it.**

1. Put 200,000 rows into a lone node, and copy its folder. Write nothing more.
2. Have two nodes join. `--catch-up-rate 1MiB` stands in for a large database.
3. Four seconds later kill the founder, put the copy back, remove its stamp page, and start it.

Its log says to delete the old data, which has the only copy of the rows. The table's ranges stay unavailable, and `status` says "No data is lost".
After `recover` the table is empty. On fc9ab64e the same steps serve every row. So does a mere reboot of the founder.

**Cause.** `Account.IsOutgrown` goes by members alone. It does not ask whether any other node has been given the ranges.

**What has changed.** The log and the manual now say to keep the folder until every range is healthy, and not to run `recover`. The data is still set aside.

**To bring it back,** stop the node, move `nID/` out of the data folder, move `outgrown-NUMBER/nID/` into its place, and start the node.
The new `identity.json` names the later members, so the data no longer counts as outgrown. All 200,000 rows came back in 2 of 2 runs.
By reading, it is set aside again if that file names only two members. Saving the members there when the node becomes ready might mend that.

**Test.** There is none in the project yet.
