# A restart within one sync of a change of voters brings the old voters back

Status: open.

**How it showed.** In seed 230029676, at d67db033, a cluster grew from one node to five. At the moment that every replica knew
of five voters, the founder and another node were wiped, and the other three were killed. Four ranges never had a leader again.
No row was lost, but only `recover` could have gone on.

**Cause.** The survivors had applied the end of the joint configuration. Their logs had that entry, but the word that it is
committed had yet to be synced. So they restarted in the joint configuration, which needs a majority of the old voters.

**Fix.** None has been tried. A range is [not called healthy](../bugs.md#a-range-was-called-healthy-before-its-followers-knew-its-new-voters)
until that word is stored. To close the gap a replica would have to go by the last configuration in its log, committed or not,
and our Raft library goes by the last that is applied.

**Test.** `TestFiveVotersOutliveTwoNodesAndARestartAtOnce` in `sim` is expected to fail. The random episode `wipes` is as it
was, so a seed of `TestSeeds` fails now and then: this was the only one of some 150,000.

**Cost.** None.

**Known issue.** If a cluster has just grown to five nodes, and most of its old nodes are lost while all the others restart
within that same moment, some ranges wait for `regionfast recover`. Once `regionfast status` calls every range healthy, that is over.
