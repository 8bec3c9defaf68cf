# A node that returned after `recover` took a later leader's closed timestamp

**Found by** `TestASnapshotLeavesNoRowThatAnOverrideGaveUp`, under one of its seeds, once a change to the placement of empty ranges had shifted the run. Forty other seeds passed. No real process showed it.

**How it showed.** `recover` had given up a commit that only one absent node had. When that node came back, a consistency check found that its rows differed, and it dropped them. It should have removed itself from the cluster and kept its folder,
which may have the only copy. By reading, it could also have answered a stale read from those rows.

**The cause.** A follower takes a leader's closed timestamp once it has applied as many entries as that leader has. The returning replica had, but they were entries that the recovery had given up.
Only an append shows that, and the leader's announcement and its check came first.

**The fix.** A replica takes no closed timestamp from a term that is from after an unsafe recovery which its own state has not been through (`closedAt` in `kv/replica/closed.go`).

**The cost.** One comparison. A sound follower has applied an entry of that term by the time that it has the leader's last.

**The test.** That seed fails without the fix.
