# DA3. A copy of the first node lost commits in silence

Status: fixed. Found by an independent test of the losses that were filed as limits. Release 0.1.0 has it.

**How it showed.** Four nodes had joined, and were paused for 20 s while they copied a table. The first node's disk was put back to the start of that time. All 96 commits were gone, and the table was served.
The manual had promised that only a copy from the last second goes unnoticed.

**Cause.** A sole voter committed whether or not any peer had heard of a step of its [timeline](../../timelines.md). So the bound was the time since a peer last heard.

**Fix.** A sole voter commits an entry only once another member has stored a step that comes after it in the log (`kv/replica/consensus/alone.go`, `cluster/fork/alone.go`). A copy that lacks the entry lacks the step, so its range waits for `recover`.
The wait is in Raft's commit, and not before the client's answer, or readers and other ranges would still act on the entry. For the same reason a distant gateway no longer counts a sole voter's acknowledgement by itself.

There are two exceptions, without which a cluster could never get rid of a dead joiner, since that takes a commit. A member counts only once it has been heard of after its admission.
And for the minute of a `recover`, the node does without the others if all of them are down.

**Cost.** Such a commit takes a second sync, and a call to the nearest of the next four members, with a new connection and a sync there. One that arrives during a call also waits for that.
On one busy host with no distance between five nodes, the median of 30 such updates was 7 to 32 ms in nine clusters, and 2 to 24 ms in eight of 94960018. Across regions the call adds about three round trips, which we have not measured.
It stops while all those members are silent. A lone node and a range with two voters pay nothing. The call is that of 0.1.0, so nothing waits for the cluster's version.

**Tests.** `TestASoleVoterCommitsNothingWhileNoOtherMemberHearsOfIt` in `sim`, with a planted bug. `TestASoleVoterThatLacksOnlyRowsWaitsForAnOverride` no longer pauses before the disk goes back.
`TestASoleVoterServesFromACopyOfItsLastStep` demanded the loss, and is gone.
