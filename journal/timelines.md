# One rule for copies from before a cluster grew

**Problem, and how we knew.** A cluster begins on one disk. A copy of that disk can commit by itself, and so begin a second history with the
first one's terms, indexes and ids. Independent tests found six forms of this, and each got a fix of its own: a list of starts
([KB16](bugs/5e2a1ea6/kb16-a-founders-copy-destroyed-replicas.md)), a guess that a process had been resumed, a list of the members that each node
was known to have known, a comparison of tokens ([TL3](bugs/5e2a1ea6/tl3-resumed-founder-rejoins.md)), and a note of how far the ranges had spread
([TW2](bugs/5e2a1ea6/tw2-only-copy-is-set-aside.md)). All of them told an old copy by the members that it lacked. So none saw a copy from amid the growth,
which knows every member and is still the only voter ([UB2](bugs/5e2a1ea6/ub2-copy-from-amid-the-growth.md)).

**The rule.** A folder may exchange messages only if it has got as far as its peers know it to have got, and by the same way.

Each of the five oldest members keeps a *timeline*: a count of steps, with a random id wherever a copy could go another way. Each step notes the fewest voters
of any of the node's replicas, up to three. The node syncs a step before it tells anybody. Peers store the timelines, hand them to the nodes that they admit, and
compare them in every handshake, as Raft compares logs. While some replica has fewer than three voters, the node takes a step when it starts in a cluster of one or two,
admits a node or meets one. While later members wait for their votes, the first voters take one about every 200 ms. The last step says that every replica has three voters, and goes to every member.

| The folder, against what a peer holds | What the node does |
| --- | --- |
| It has all of that. | It carries on. |
| It lacks the end, but its replicas had three voters, or had two of which that peer is the other. | It carries on, and the recovery of each replica does the rest. |
| It lacks the end, and every range has since had more voters: three, or two if the copy knows no other member. | It sets its data aside, and starts again with none. |
| It lacks the end, and that is not so. | It keeps its data, and those ranges wait for `recover`. |
| It has gone another way, or lacks the end and has been serving. | It exits. |

**Why that is safe.**

1. No crash or loss of power makes a folder seem old, since no peer hears of a step before it is on the disk. There is nothing to finish or undo after a crash.
2. A node calls the cluster healthy only once it holds the last step of every live member. Once all do, each copy from before such a step is shorter, or has gone
   another way. Either way it is turned away in the handshake, and none of its data comes back.
3. A copy from after that step has three voters in every replica. It commits nothing without another, which is the case that the recovery of replicas was made for.
4. Data is set aside only if its own node has said that every range had another voter. That makes it one lost disk, which was already allowed for.
5. A node that followed a resumed founder holds a step that the true history lacks, as the founder takes one when they meet. So it is turned away too.

| Other design (by argument) | Why it lost |
| --- | --- |
| Joiners only learn, until the writes pause and the cluster takes a new id | It needs one step that is atomic over all ranges and the time servers. A founder that is put back before that step must still be found out, or its learners keep the lost history. A cluster of two would lose its second synchronous copy. |
| The cluster declares itself grown, and any folder without that mark is old | A node that was down at that moment would lose its data, and a blackout just then could take a majority's. |
| A checksum of every sync, to prove that a copy is only older | The peers would have to keep one for each sync of the founder's life. |
| Always exit if some range has no other voter | It is simpler, and closes the second limit below. But after a plain old copy, `recover` on the others would give empty tables, which is TW2. |

**What is left.** These are in [the guarantees](../docs/guarantees.md#disks-that-go-back).

- An old image of a lone database serves until it meets another node. [No rule can prevent that](bugs/5e2a1ea6/kb69-a-founders-copy-serves-alone.md).
- Until a range has gained a voter, the first one or two disks are its only copies, and nothing makes up for their going back. We first let a copy from within the last step go unnoticed,
  since its rows would be lost all the same. That was wrong, and [each such commit now waits for a step](bugs/94960018/da3-founders-copy-loses-commits-in-silence.md).
  What still goes unnoticed is a running snapshot that serves, and whose machine is then rebooted before it meets anybody. It passes for a plain copy, but [brings nothing into a range that has other voters](bugs/5e2a1ea6/tl3-resumed-founder-rejoins.md).
- Two running snapshots from when a range had three voters are a majority of those. Nothing can keep them from serving, but [they bring nothing into the cluster](second-histories.md).

**What we had hoped to delete, and could not.** The wait for the addresses in `--join` stays, as it is all that keeps a lone copy from serving while its peers are out of reach.
`repair/behind.go` stays for the fourth row of the table, and `recover` uses it for learners that are ahead. The outgrown folders stay, as the only record of a fork's commits.

**Wrong guesses.** The last step first had a random id like the others. A founder that is put back when only an absent node has heard of that step takes it again, and that node would have
been shut out for good. So its id comes from the members' tokens. We also meant to keep the eight newest timelines, which would have dropped a founder that outlives eight other nodes.
And we first let every copy with two voters carry on. An older test on real nodes then failed, in which both of them are put back while a third catches up.
That test later failed again on a busy machine, where the founder's copy dated from before the second node had its vote. The founder set its data aside because every range had since
had two voters, but the second voter had been put back too, so no replica of the table was left in service. Our first fix still trusted the second node's own account, and failed one run in four,
probably because an old folder learns newer timelines from others. A copy that knows a second member now keeps its data until every range has had three voters.
A timeline first had only its last 32 branches, and two that could no longer be compared counted as parted while the founder was a sole voter. But it takes a branch for each node that it admits. So when 200 nodes
started together, the first to join held a forgotten step, and the founder exited as a fork of itself, in 2 of 2 runs. A node now keeps 4,096 branches of its own timeline, and tells 32. Peers that cannot compare leave the verdict to it.
A founder whose `--join` named its own node by another address than the advertised one judged its folder by its own account, and exited at `init` as an old copy. A node now knows its own answer by its process's token.

**Tests.** `TestAGrownClusterTakesBackAnyCopyOfItsFounder` grows a simulated cluster under kills and losses of power, demands that no folder is taken for a copy, puts the founder
back to any moment, and checks the clients' whole history. `TestNoRowOfAResumedFounderReachesAGrownCluster` lets the copy commit first. Three planted bugs show that these and
`TestASoleVoterThatLacksOnlyRowsWaitsForAnOverride` can fail. A fourth, which tells a step without waiting for its sync, went unnoticed there, as the sync that has begun
is over before the call arrives. `TestOnlyCopiesAreTakenForCopies` in `cluster/fork` catches it. The other simulated runs have no handshake. No real virtual machine was resumed.

**Cost.** While a cluster grows, its founder syncs and calls four peers up to five times a second. Afterwards each of the five oldest nodes looks at its replicas every two seconds.
A copy of any of those five from amid the growth now fetches everything anew. No transaction does more work.
