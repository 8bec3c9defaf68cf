# Two histories of a grown cluster

**Problem, and how we knew.** Machines that are put back with their stamp pages can be a majority: two of a cluster that had three nodes, or one with two nodes that were away.
[No rule can keep them from serving](bugs/5e2a1ea6/kb17-a-snapshot-voted-at-once.md). But when they met the rest, they were only sent into recovery, which takes the entries that a replica has applied for a prefix of the true log.
So their rows were served as the cluster's ([DA7](bugs/94960018/da7-old-pair-brings-its-rows-in.md)). Nodes that had only followed them were not suspected at all, and a fork that had counted more beats than the first history was not even told.

**The rules.**

1. Each node stores, for the 32 oldest members, which process has counted which beats. That is a *run*. It comes from the pings that are sent anyway, and handshakes pass it on.
   A process counts on from where the last one stopped, so two runs that share a beat prove two histories. Nodes that hold such runs exchange no message.
2. A process counts a beat when the time servers confirm it, which is before its replicas do anything. So its log has the run before any entry of a fork, and a snapshot that is turned away at once has begun no history.
3. If the first history went on after a reboot, it has no beat to share. A run that the peer lacks, beside a later boot that the node lacks, then counts too. That is no proof, so it never costs any other node its data.
4. The node that was put back sets its data aside, and adopts the peer's runs, unless it and its followers are most of the nodes. Whoever meets it on the larger side, with a run that contradicts its own, sets its data aside in turn.
   One or two machines that were put back count as one, so they never outvote the first history by themselves. Three or more count in full: that is a restore of the whole cluster, which one forgotten node must not undo.
5. A process that is resumed with its memory begins no new run, but it needs new connections. So a run is cut into *legs* wherever its node meets a peer, at most every two seconds. Each has a random id, which pings carry, and they are compared like runs.
   They have a list of their own, or one flapping peer would push all runs out. We first tried to do without the id in the ping, but a peer whose connection is older than a leg would give its beats to the wrong one.
6. Two processes that are resumed together may keep their connections. So a node takes one more step of its timeline when all its replicas have more than three voters, and a copy that lacks this step is outgrown.
7. A run is noted only on the word of its own node, and only once the upgrade from 0.1.0 is final. That release keeps no runs, and rule 3 takes a gap for a fork.
8. A removed member's runs are kept until each of the oldest members has been heard since: see [JB4](bugs/94960018/jb4-decommission-let-two-histories-mix.md).

| Other design (by argument) | Why it lost |
| --- | --- |
| Set the data aside whenever a node is told that it was put back | It misses a fork that has restarted, been rebooted or outrun the true beats, and every follower. It would also empty four of five nodes whose snapshots were taken seconds apart. |
| The first history always wins | After a harmless restore it could empty the three nodes that have the data, for two that were far behind. |
| Go on with timelines for ever | Each step is a sync and four calls, and an idle cluster would pay that every second. |
| A checksum of each range's log in every append | It is exact, but changes the hottest messages and the log's format. |
| A chain of random ids, committed by the first range | Every restart would wait for that range, or else commit before its id is known. |
| Fetch anew each range whose voters have changed | It misses a cluster that has not grown, and keeps nothing. |

**Wrong guesses.** Tests found the first and the last of these, and reading the second. Rule 3 first stopped only the node itself, so its peer learned the fork's runs, and the second of a pair then passed. It also took a run that a loss of power had
removed from its own node's log for a fork, which would have kept a peer out for good. Other nodes' runs now count only from 30 beats. And rule 6 first read the voters from the saved state, which is up to ten seconds old, so a copy from just after `init` was set aside.
An independent test found that rules 7 and 8 were missing. The models had only nodes of one build, and removed none.

**What is left.** These can still mix. `TestTwoHistoriesStayApartBeyondWhatNodesRemember` in `cluster/fork` shows five such stories in the model, and is expected to fail.

- Two processes of a cluster that still has three nodes, if they are resumed together and their connections survive. They begin no leg.
- A fork of nodes that are not among the 32 oldest, or one whose first history has since had more runs or legs than are kept: 19 and 12 of each of five nodes, and 3 and 2 of each of 32.
- A history that lasted for less than about two seconds, since its leg may not have begun, or its beats may not have been stored.
- A snapshot from before the upgrade from 0.1.0 was finalized. No runs are kept until then: see [JB1](bugs/94960018/jb1-second-roll-locked-a-node-out.md).

**The hypervisor's generation id** would tell a resumed machine so by itself. We did not use it. Linux keeps the id from programs, and only sends an event after the machine is running again, so the node could have voted by then.
The counter of the `vmclock` device can be read at any time, but our machines have no such device, and we cannot resume one of them from a snapshot. Neither covers a container, or a copy of `/dev/shm`.
So where a hypervisor offers that counter a fix is possible, and has not been tried: a change of it would have to count as a reboot, and be checked before each vote and acknowledgement.

**Tests.** `TestResumedNodesNeverMixWithThoseThatJoinedLater`, `TestTwoHistoriesOfAGrownClusterNeverMix` and `TestOneHistoryIsNeverTakenForTwo` in `cluster/fork` are random models.
`server/node/histories_test.go` has real nodes. The simulator has no beats. No real virtual machine was resumed.

**Cost.** A node adds a note of at most 3 KiB to its log twice a second, and about 200 bytes among five nodes that have not restarted. A handshake grows by as much. Each ping takes two more locks, and four more bytes from version 26 on. A copy from when a range had three voters now fetches everything anew. No transaction does more work.
