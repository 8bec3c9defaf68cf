# TW3. Reading the outgrown folder of one of two nodes ends the real node

Status: open. Found by an independent test of the fixes of old folders and connectors. The steps came with [the second fix of TL3](tl3-resumed-founder-rejoins.md).

**The promise.** [The manual](../../../docs/operations.md) says to read `outgrown-NUMBER` by starting it as a one-node database, at addresses that the cluster does not know.

**To repeat it.** Copy the folder of one of two nodes. Add a third, update a row, and put the copy back, so that the node sets its data aside.
Start that data at a new address, with no `--join` and with a folder for stamp pages of its own, as on another machine.

It answers with the cluster's rows, and not with its own. The cluster now has the node at the new address, and the real node exits, as it "has run from another copy".
The copy of a lone node is read as the manual says. With the running node's folder for stamp pages, either is refused, since the page is in use.

**Cause** (read). The folder knows its partner, and dials it. It is found outgrown once more, starts over under the same id, and joins.

**What has changed.** The manual now says to read a copy where it cannot reach the cluster, and to run `recover` on one from a cluster of two.
That gave the folder's own row in one run, in which the cluster was stopped in place of being out of reach. Nothing yet keeps such a folder from joining.

**Test.** There is none in the project yet.
