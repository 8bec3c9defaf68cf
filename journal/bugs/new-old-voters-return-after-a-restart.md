# A restart within one sync of a change of voters brings the old voters back

Status: open.

**How it showed.** In seed 230029676, at d67db033, a cluster grew from one node to five. At the moment that every replica knew
of five voters, the founder and another node were wiped, and the other three were killed. Four ranges never had a leader again.
No row was lost, but only `recover` could have gone on.

**Cause.** The survivors had applied the end of the joint configuration. Their logs had that entry, but the word that it is
committed had yet to be synced. So they restarted in the joint configuration, which needs a majority of the old voters.

**Fix.** None. A range is [not called healthy](../bugs.md#a-range-was-called-healthy-before-its-followers-knew-its-new-voters)
until that word is stored.

**What was tried.** A replica stored the commit index, and waited for the sync, before it applied the end of a joint
configuration. That took 40 lines, and the test below passed. But the test waits until every replica has applied that entry, so
it merely struck later. The word reached the disks no sooner. To see that, we killed all five nodes at fixed times after the
founder's directory showed five voters in every range, and started three. These many of 64 seeds, with syncs of up to 400 ms,
had a range stuck:

| Killed after | 0 or 25 ms | 50, 75 or 100 ms | 125, 150, 200 or 300 ms | every range is healthy |
| --- | --- | --- | --- | --- |
| As it is | 64 | 1 | 0 | 0 |
| Followers wait for the sync | 64 | 1 | 0 | 0 |
| The leader waits too, and so tells the directory later | 64 | 0 | 0 | 0 |

So most of the gap is the trip from the leader to its followers, which no sync closes. The wait also has a price: Raft lets no
replica campaign with a change of voters that it has yet to apply, and a lease is often handed over just then. It was not kept.

**What else was weighed.**

- The applied state proves nothing after a restart. It reaches the disk at a checkpoint, long after the log.
- The leader could report followers as behind until they have stored the word. `status` would then say, during every move of
  replicas, that the cluster cannot lose a region.
- The survivors could go by the last configuration in their logs, committed or not. That is unsafe as things are. The old voters
  may not know yet that the joint configuration has begun, and could commit without the new ones. It would be safe if a leader
  first made sure that they know, and marked the entry so. That changes the protocol and who may be elected, which is too much
  risk for a gap of a tenth of a second in which nothing is lost.

**Test.** `TestFiveVotersOutliveTwoNodesAndARestartAtOnce` in `sim` is expected to fail. The random episode `wipes` is as it
was, so a seed of `TestSeeds` fails now and then: this was one of some 150,000, and 260011131 one of 5,000 with `-episode wipes`.

**Cost.** None.

**Known issue.** If a cluster has just grown to five nodes, and most of its old nodes are lost while all the others restart
within that same moment, some ranges wait for `regionfast recover`. Once `regionfast status` calls every range healthy, that is over.
