# A region's return overloaded 150 nodes

Status: fixed.

**How it showed.** At 50,000 transfers/s, transfers waited for up to 46 s after us-east came back. Its loss had cost them under 9 s.

**Cause.** Each range whose replica was still behind after two seconds told every node, twice. That slowed commits, so reads of the
merchant's account piled up. Every outcome then searched all of those reads, which filled the merchant's shard and kept commits slow.

**Fix.** A cluster of over 26 nodes waits longer before such reports, up to 30 s. An outcome searches only if a prepare is parked.
The longest wait after the return was then [6.6 and 3.1 s](../full-size.md#the-seventh-cluster).

**Tests.** `TestALargeClusterLeavesAReturnedNodeToTheGossipForLonger` in `sim`, and `TestAnOutcomeLooksAtNoParkedRead` in `participant`.

**Cost.** During that wait, replicas that have caught up may still be shown as behind.

**Wrong guess.** We blamed [small turns of catching up](../full-size.md#the-sixth-cluster).
