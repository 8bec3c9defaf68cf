# R4, O11. `status`, `node drain` and `node decommission` counted replicas that could not vote

Status: fixed.

**How it showed.** While two emptied nodes were being filled, `status` said "Yes", and a third node could be drained and
removed. Three of five nodes could be drained one after another. `status` said `0 degraded` for a second after a node
had stopped.

**Cause.** The count was of live nodes in a range's list of replicas, by gossip. That list has the learners too, and
nothing said who was behind, in doubt or drained.

**Fix.** `admin/votes.go` counts voters only, in both halves of a joint configuration, and again among those that are
not leaving. Leaseholders publish which followers are behind. Pongs say whether a node is drained, in doubt, stalled or
without time, and which of its links are broken. A majority counts only if all its nodes reach each other. The commands first ping every live node. A drain takes its turn in the register's transaction, so several at once cannot
each pass alone.

**Test.** `TestLearnersAreNoVotes`, `TestReplicasThatAreBehindAreNoVotes`, `TestReplicasInDoubtAreNoVotes`,
`TestNodesThatCannotTakePartAreNoVotes`, `TestAFollowerThatFallsBehindJustAfterADeathIsNoVote`,
`TestOnlyAMinorityMayDrain` and `TestANodeThatHasJustDiedIsMissed` in `sim`; `TestOnlyRealVotesCount` in `server/admin`.

**Cost.** Protocol: four bytes or more in a pong, and a list in a directory entry. `status` takes a round trip more, and up to
1.3 s just after a node has died. A drain without `--force` needs the first range. One replica in doubt keeps its whole
node out of the count.
