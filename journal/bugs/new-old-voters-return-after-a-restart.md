# KB33. A restart just after a cluster had grown brought the old voters back

Status: fixed. The simulator found it, and an independent run of the known bugs showed it on the real programs.

**How it showed.** In seed 230029676, at d67db033, a cluster grew from one node to five. At the moment that every replica knew
of five voters, the founder and another node were wiped, and the other three were killed. Four ranges never had a leader again.
No row was lost, but only `recover` could have gone on. That was one seed of some 150,000, and 260011131 one of 5,000 with
`-episode wipes`. Real processes did the same when they were killed as soon as `regionfast.ranges` listed five replicas.

**Cause.** There were two. The view listed learners, and voters in a joint configuration, so it showed five replicas while the
range still depended on the founder. And a replica applied the end of the joint configuration before it had synced the word that
this was committed. After a restart it needed a majority of the old voters again.

**Fix.** The view lists only the replicas that count (`directory.Entry.Copies`). After a growth those are the old voters, until
the next entry has committed. That entry carries the commit index, so one of any three survivors then knows of the new voters,
and its log is the one that can win. `status`, `node drain` and `node decommission` go by the same word. Besides, a replica
applies the end of a growth only once its disk has the commit index. A lease is handed over only after that, as Raft lets no
replica campaign with a change of voters that it has yet to apply.

**What was tried before.** The wait for the sync was first built alone, and dropped, as it only made the test strike later. We
killed all five nodes at fixed times after the founder's directory showed five voters in every range, and started three. These
many of 64 seeds, with syncs of up to 400 ms, had a range stuck:

| Killed after | 0 or 25 ms | 50, 75 or 100 ms | 125, 150, 200 or 300 ms | every range is healthy |
| --- | --- | --- | --- | --- |
| With no fix | 64 | 1 | 0 | 0 |
| Followers wait for the sync | 64 | 1 | 0 | 0 |
| The leader waits too, and so tells the directory later | 64 | 0 | 0 | 0 |

So most of the gap is the trip from the leader to its followers, and it is the change to the view that an operator gains by.

**What else was weighed.** The survivors could go by the last configuration in their logs, if a leader first made sure that the
old voters know of the joint one. That is this protocol with its steps renamed. A range that has one voter depends on it until
some message has reached the others, so every design has such a moment, and can only avoid claiming five copies before it.

**Test.** `TestFiveListedCopiesOutliveTwoNodesAndARestartAtOnce` fails without the change to the view, and
`TestFiveVotersOutliveTwoNodesAndARestartAtOnce` without the wait, in a few of its seeds. Both are in `sim`.
`TestTheEndOfAJointConfigurationIsStoredAsCommitted` in `kv/replica` checks the wait itself.

**Cost.** When a range gains voters, it applies nothing for one sync, and publishes one more entry in the directory. Each entry
has one more byte. `replica_nodes` no longer shows a replica that is being filled.
