# EA2: one broken link took the locks of a node that was running

**Who found it.** An independent test of faults on real nodes.

**How it showed.** The link between a session's node and the leaseholder failed, and all other links worked. Within 2.3 s another session had its advisory lock and its row's lock, in 12 failures of 12.

**Cause.** A node began to greet a peer by a detour only once that was no longer live. Until the greetings had come round, the peer counted as dead, and `Participant.Tick` released its locks.

**Fix.** Greetings begin when a watched peer's ping is overdue, about a second earlier. The way stands by, and comes into use with the view in which the peer is no longer live.

**Cost.** Five small messages a second to each watched peer that is overdue.

**What is left.** By reading, two nodes that do not watch each other still have the gap, as does a node with no replicas, since no gossip names a way to it. In a cluster of up to ten nodes, all watch each other.

**Tests.** `TestOneBrokenLinkTakesNoLock`.
