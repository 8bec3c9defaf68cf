# EA2: one broken link took the locks of a node that was running

**Who found it.** An independent test of faults on real nodes.

**How it showed.** The link between a session's node and the leaseholder failed, and all other links worked. Within 2.3 s another session had its advisory lock and its row's lock, in 12 failures of 12.

**Cause.** A node began to greet a peer by a detour only once that was no longer live. Until the greetings had come round, the peer counted as dead, and `Participant.Tick` released its locks.

**Fix.** Greetings begin when a watched peer's ping is overdue, about a second earlier. The way stands by, and comes into use with the view in which the peer is no longer live.

That mended only clusters of up to ten nodes, in which all watch each other. In the simulator, among 15 and 25 nodes, 35 of 36 stories of five cuts still lost a lock. It took three more rules, after which none of the 36 did.

- A passive peer is greeted once its answer is 450 ms late, and the first time out of turn. A slow node is late for everybody, so 200 ms would have added to its load at every stall.
- Those greetings go through four nodes, from the nearest to the farthest. No gossip names a node without replicas, and when a link between regions fails, the shortest way by gossip is a neighbour whose link has failed too.
- The other end answers. It may not have pinged for many seconds, and so would not have greeted by itself. The answer needs version 26.

The first form greeted through all four at every round. On a full network a node then sent 55 such messages a second, and `TestAFullNetworkIsNotFilledFurther` allows 25. The four now take turns after the first greeting,
which gave 26. A node that finds most of its watched peers late also greets no passive one early, which gave 18.

We rejected a pause before a gateway's locks are released, since every real death would pay it.

**Cost.** Four small messages, and then five a second, to each late peer, for under a second, and as many answers.

**What is left.** A node that counts itself as congested, or finds most of its watched peers late, greets no passive peer in time. Before `finalize`, greetings are not answered.

A planted bug that left out the answers had not been caught when we stopped its run, so no test has shown that they are needed.

**Tests.** `TestOneBrokenLinkTakesNoLock`, and those of `sim/passivelinks_test.go`.
