# K38. Some sick nodes are not found

Status: open.

**How it showed.** By reading. A node is not found sick if only its Bulk connections are broken, or if its CPU is clocked
down. A gateway that shares no range with a leaseholder does not go round a link that passes only pings.

**Cause.** Probes travel only on the Live connection, and only between nodes that share ranges. A slower CPU uses more
time for the same work, and so passes for a busy one.

**Fix.** None has been tried. A probe on the Bulk connection must not take a long snapshot for a break. A gateway could
probe a leaseholder that has left a request unanswered, and a node could time a fixed piece of work.

**Test.** `TestANodeWhoseBulkConnectionsAreBrokenSaysSo` in `sim` is expected to fail. It shows the first of the three.

**Cost.** None.

**Known issue.** A node is not reported as sick if only its connections for catching up are broken, or if its CPU has
been clocked down. A node that stores no data does not go round a link that passes only pings.
