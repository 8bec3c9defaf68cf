# K38. Some sick nodes are not found

Status: partly fixed.

**How it showed.** By reading. A node was not reported if only its Bulk connections are broken, or if its CPU is clocked
down. A gateway that shares no range with a leaseholder does not go round a link that passes only pings.

**Cause.** Probes travelled only on the Live connection, and travel only between nodes that share ranges. A slower CPU
uses more time for the same work, and so passes for a busy one.

**Fix.** Every 4 s a probe takes the Bulk connection. After 12 s without an answer, and a second for each megabyte of
large messages, the node has the condition `cannot catch up`, and sends that peer all on the Live connection.
The other two have not been tried. A gateway could probe a
leaseholder that has left a request unanswered, and a node could time a fixed piece of work.

**Test.** `TestANodeWhoseBulkConnectionsAreBrokenSaysSo` in `sim`.
`TestAGatewayWithoutRangesGoesRoundALinkThatPassesOnlyPings` is expected to fail.

**Cost.** 400 bytes a second to each peer, and a Bulk connection to each at all times. Protocol: a probe has one more flag.

**Known issue.** A node is not reported as sick if its CPU has been clocked down. A node that shares no range with a
leaseholder does not go round a link to it that passes only pings, and its statements there fail.
