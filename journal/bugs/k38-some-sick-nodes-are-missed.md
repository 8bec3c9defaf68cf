# K38. Some sick nodes are not found

Status: partly fixed.

**How it showed.** By reading. A node was not reported if only its Bulk connections are broken, or if its CPU is clocked
down. A gateway that shares no range with a leaseholder did not go round a link that passes only pings.

**Cause.** Probes travelled only on the Live connection, and only between nodes that share ranges. A slower CPU
uses more time for the same work, and so passes for a busy one.

**Fix.** Every 4 s a probe takes the Bulk connection. After 12 s without an answer, and a second for each megabyte of
large messages, the node has the condition `cannot catch up`, and sends that peer all on the Live connection.

A gateway now probes any node that has left a request unanswered, or whose changes to the directory do not arrive. It does
so for 6 s, and then for as long as the link is broken. The other end does not probe, so it takes the gateway's word from
its greeting, and answers by the same detour. These probes make no node sick.

The slow CPU is not mended. A node could time a fixed piece of work, and scale the CPU time that it reports by that. But a
core is also slower while its sibling thread is busy, or once its turbo ends. Busy nodes would then pass for starved ones,
and [that does more harm](new-starved-survivor-judged-sick.md).

**Test.** `TestANodeWhoseBulkConnectionsAreBrokenSaysSo`, `TestAGatewayWithoutRangesGoesRoundALinkThatPassesOnlyPings` and
`TestAGatewayWithoutRangesLearnsOfLeasesBeyondALinkThatPassesOnlyPings` in `sim`, with planted bugs.
`TestANodeWhoseCPUIsClockedDownIsFoundSick` is expected to fail. It slows a node down twice, by the same factor. The node is
found sick if its cores are shared, and not if they run slower.

**Cost.** 400 bytes a second to each peer, and a Bulk connection to each at all times. Protocol: a probe has one more flag.
A suspected node gets 3 kB a second, and answers as much. A node that is so starved that it answers no probe for 2 s is
gone round too, which now also happens between nodes that share no range.

**Known issue.** A node is not reported as sick if its CPU has been clocked down.
