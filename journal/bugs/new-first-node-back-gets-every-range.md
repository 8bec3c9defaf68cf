# The first node of a returning region was given every range

Status: fixed.

**How it showed.** A region of three nodes was away for longer than `dead_node_delay`, and one node came back first. It
went from 1,017 to 3,023 replicas in 3 s, and dropped them again when the others came. With 30 nodes of 1 TB it would
have been offered 30 TB while it should have been catching up.

**Cause.** A node was given up by the time since its last answer alone. `pick` then drew again for each of its ranges,
and only one node was left to draw.

**Fix.** `placement.Absences` counts only the time in which the node's region was up, and starts again whenever a
neighbour ends a long absence. The same rule covers a first node that was paused or cut off, and not restarted. Its own
view had its neighbours as long dead, so it would have moved each range to itself once it had the lease.

**Options.** One new delay from the first return is simpler. But thirty nodes may take longer than that to come back,
and a neighbour that restarts every few minutes would put a rebuild off for ever.

**Test.** `TestARegionThatReturnsNodeByNodeMovesNoReplica` in the simulator, for a kill, a cut and a pause.

**Cost.** If some of a lost region's nodes never return, their replicas are rebuilt one `dead_node_delay` after the last
that did. New nodes that are added to a dead region still get its replicas at once.
