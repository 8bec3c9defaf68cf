# DA7. Two machines that were put back brought their own rows into the cluster

Status: fixed. Found by an independent test of the losses that were filed as limits. Release 0.1.0 has it.

**How it showed.** Two machines of a cluster of three were put back, with their stamp pages, after it had grown to five. They committed by themselves while the others were paused.
Once all five had met, fresh reads at every node showed 16 to 24 of the pair's rows, until the comparison of replicas blamed their disks.

**Cause.** Being told that it was put back only sent a node into recovery, which keeps what a replica has applied. Nothing recorded that the node had served meanwhile.

**Fix.** Nodes compare their *runs*, and one history sets its data aside in `outgrown-NUMBER`. [The design](../../second-histories.md) has the rules, the cost and what is left.
The same holds after one machine has served beside two nodes that were away. There the three are most of the cluster, so it is the other two that set their data aside, and log an error.

**Tests.** `TestNothingThatTwoPutBackMachinesDidEntersTheCluster` checks a row, a deletion, a table and a grant, and reads them in the folder that was set aside.
`TestTheHistoryThatASnapshotHasLostIsSetAsideAndReported` has the other story. Both are in `server/node`.
