# A row that a follower applied during a snapshot could outlive its deletion

Status: fixed.

**How it showed.** By reading, and then in a test that runs one shard by hand. No run of the simulator or of real processes is known
to have met it.

**Cause.** A follower merges a snapshot's chunks into its rows, and goes on as a member of Raft meanwhile. A chunk removes the
versions that its sender has collected. But the follower could then apply an old entry that it had in its log, and so write such a version
again, behind the chunk. Installing the snapshot skipped the later entry that deleted the row, and the snapshot had no deletion for it either.

That needs a follower which is behind by more than the retention, five minutes by default, and a snapshot of several chunks. The row was then
back on that one replica until a consistency check found it. A follower read, or that replica's lease, would have shown it.

**Fix.** A replica that has applied anything since a snapshot began refuses the rest of it. The next snapshot removes the row.

**Test.** `TestARowThatIsAppliedAmidASnapshotDoesNotOutliveItsDeletion` in `kv/replica`, with a planted bug.

**Cost.** Such a snapshot begins again after a second. That cannot go on for ever: a replica that needs a snapshot runs out of
entries that it can apply.
