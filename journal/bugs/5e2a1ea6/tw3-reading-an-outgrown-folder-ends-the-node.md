# TW3. Reading the outgrown folder of one of two nodes ended the real node

Status: fixed. Found by an independent test of the fixes of old folders and connectors. The steps came with [the second fix of TL3](tl3-resumed-founder-rejoins.md).

**The promise.** [The manual](../../../docs/operations.md) says to read `outgrown-NUMBER` by starting it as a one-node database, at addresses that the cluster does not know.

**To repeat it.** Copy the folder of one of two nodes. Add a third, update a row, and put the copy back, so that the node sets its data aside.
Start that data at a new address, with no `--join` and with a folder for stamp pages of its own, as on another machine.

It answers with the cluster's rows, and not with its own. The cluster now has the node at the new address, and the real node exits, as it "has run from another copy".
The copy of a lone node is read as the manual says. With the running node's folder for stamp pages, either is refused, since the page is in use.

**Cause** (read). The folder knows its partner, and dials it. It is found outgrown once more, starts over under the same id, and joins.

**Fix.** The folder that is set aside gets another cluster id, which is a hash of the real one. Nodes of two clusters exchange no messages,
and share no stamp page. One folder of a cluster of two still has no majority, so it needs `recover` before it answers, as the manual says.

**Test.** `TestAnOutgrownFolderCanBeReadBesideItsCluster` in `server/node` fails without the fix.

**Cost.** None. No release has set a folder aside.
