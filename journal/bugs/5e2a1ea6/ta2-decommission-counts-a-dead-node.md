# TA2. A decommission counted a long-dead node as a copy

Status: fixed. An independent test of the core found it.

**How it showed.** `node decommission` removed a region's last live node without `--accept-reduced-safety`, and said
"Each range now has 5 copies in 5 regions, which survive the loss of 2 disks or 2 regions". Each range had four copies.
`status` called them all healthy, and did not say that safety was reduced. The loss of two more nodes then stopped all writes.

**To repeat it.**

1. Start six nodes: one in each of five regions, and a second in one of those. Set `regionfast.dead_node_delay` to `15s`.
2. Kill that second node, and wait until `regionfast.ranges` shows no replica on it.
3. Decommission the other node of that region, with no flag.
4. Read `replica_nodes` in `regionfast.ranges`, and run `regionfast status`. Kill two more nodes, and try to write.

It showed in 3 of 3 runs, of which two went on to the kills. Without the kill in step 2, ranges keep five copies and the write commits.

**Cause.** `SafetyWithout` in `server/admin` counted every member that `StoresData`. No replica is made on a node that is down,
so one that had been given up held nothing, and would be given nothing.

**Fix.** A node that is down counts only if it has replicas, and its region's nodes that are down have one of every range
(`Picture.vacant`). A removal needs `--accept-reduced-safety` if it lowers either that count or the one of all members. The
command and `status` report the first.

**Same mistake.** `region remove` counted a dead sixth region, and so did the check of a replacement by a node of another region.
Both are mended. A range with four copies and nowhere to put a fifth is still called healthy, as in any cluster of four.

**Test.** The four tests in `server/admin/givenup_test.go` fail without the fix.

**Cost.** While a node is down, the removal of its region's last live one needs the flag.
