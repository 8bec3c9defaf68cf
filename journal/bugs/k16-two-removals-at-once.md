# K16. Two decommissions at once removed a region with no warning

Status: fixed.

**How it showed.** Two commands, through different hosts, each removed one of a region's two nodes.

**Cause.** The check read one node's view of the members, outside the register's transaction.

**Fix.** The check runs again inside that transaction, on the register itself (`membership.Check`).

**Test.** `TestTwoRemovalsAtOnceLeaveARegionItsLastNode` in `sim`.

**Cost.** A round trip for each change of a node's standing.
