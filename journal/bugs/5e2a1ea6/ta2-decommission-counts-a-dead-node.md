# TA2. A decommission counts a long-dead node as a copy

Status: open. An independent test of the core found it.

**How it showed.** `node decommission` removed a region's last live node without `--accept-reduced-safety`, and said
"Each range now has 5 copies in 5 regions, which survive the loss of 2 disks or 2 regions". Each range had four copies.
`status` called them all healthy, and did not say that safety was reduced. The loss of two more nodes then stopped all writes.

**To repeat it.**

1. Start six nodes: one in each of five regions, and a second in one of those. Set `regionfast.dead_node_delay` to `15s`.
2. Kill that second node, and wait until `regionfast.ranges` shows no replica on it.
3. Decommission the other node of that region, with no flag.
4. Read `replica_nodes` in `regionfast.ranges`, and run `regionfast status`. Kill two more nodes, and try to write.

It showed in 3 of 3 runs, of which two went on to the kills. Without the kill in step 2, ranges keep five copies and the write commits.

**Cause** (read). `checkStep` and `SafetyWithout` in `server/admin` count every member that `StoresData`. That includes a
node which placement has given up, and which therefore holds nothing and is given nothing. A range is healthy when it
matches `placement.Cluster.Targets`, which then names only four nodes.

**Same mistake** (read). In a cluster of six regions, `region remove` counts a dead region in the same way.

**Test.** `TestARegionsLastLiveNodeIsNotRemovedAsIfThatWereSafe` in `server/admin` is expected to fail.
