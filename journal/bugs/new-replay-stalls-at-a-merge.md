# A replica in recovery that replayed a merge took a snapshot, and lost a split

Status: fixed.

**How it showed.** Seed 101171579 at 65bb995 left two ranges without their only voter for good, after that node had lost
power while the cluster was growing.

**Cause.** [The replay in recovery](a3-rebooted-nodes-stay-in-recovery.md) met a merge whose keys another replica held for
a few more milliseconds. Only a running replica tried such a merge again, so this one asked for a snapshot. That was from
beyond a split, whose right half the node then never started, and no other replica of it could lead.

**Fix.** A replica in recovery tries again too.

**Test.** `TestAReplicaInRecoveryTriesAStalledMergeAgain` in `kv/replica`. That seed passes at 65bb995 with this change.

**Cost.** None.
