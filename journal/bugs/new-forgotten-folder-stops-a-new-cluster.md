# One forgotten folder stopped the cold start of a cluster that had been founded anew

Status: fixed.

**How it showed.** A cluster was founded anew on three of four old addresses, as for a restore. The fourth machine came back
with its old folder. At the next cold start, node by node, all three new nodes exited as "a second cluster". No row was lost.

**Cause.** [The rule that stops a second cluster](new-second-init-on-an-emptied-node.md) counts how many nodes of the first
answer. But the check that a node makes as it starts did not count.

**Fix.** That check stops only a cluster of one node. A larger one is left to the rule that counts.

The test then failed once on a busy machine. The forgotten node was still opening its folder, and so said that it knew no
address, which made the other take its own folder for a wrong one. Such a node now says that it is opening, and is passed over.

**Test.** `TestAForgottenFolderDoesNotStopTheColdStartOfANewCluster` and `TestASeedThatIsStillOpeningItsFolderStopsNobody` in `server/node`.

**Cost.** A second cluster of several nodes may serve for a second or so after a restart, before it stops again.
Protocol 21: one more field in the answer to a probe.
