# Replication, disks and membership: suspicions that were ruled out

The runs by hand had real processes on one machine.

- **`status` or a drain misjudges a node whose replication is cut while its probes pass.** It did in 2 of 600 simulated
  cases, each with a filter that drops messages by their port. No network can: probes and replication share one TCP
  connection, and a node whose shards have stopped is found stalled. With the Live or the Bulk connection cut instead, or
  one direction of the Live one, none of the same 600 was misjudged. `TestNodesThatCannotTakePartAreNoVotes` in `sim`.
- **R6's tests might pass without the fix.** Each of the six was seen to fail with its part undone. The larger reserve of a
  small disk had no test, and now has `TestASmallDiskKeepsALargerShareFree` in `disk/datadir`. K40 is R6.
- **Damage to an old part of the log that only a leader reads.** By hand, once: the leader exited and named the segment and
  offset, and the follower got the right rows from its successor. `TestEveryDamagedByteIsNoticedOrHarmless` in `disk/raftlog`.
- **Torn sectors.** `TestAgainstAPlainLogThroughCrashes` in `disk/raftlog` keeps each 32 unsynced bytes by chance.
  A disk that lies about a sync is outside [the assumptions](../../../docs/guarantees.md).
- **Drifting monotonic clocks.** Every run of the simulator gives each process an error of -200, 0 or 200 ppm.
- **Power loss during a decommission.** The simulator's faults `shrink` and `blackout` meet in its random runs.
- **Two disk formats in one cluster (K47).** By hand, once: five folders of format 11 were upgraded, one was emptied and
  came back in format 12, ranges split, and all restarted with every row. That no node learns when all have upgraded
  matters only to a release that speaks two protocols, and there is none.
- **Followers far behind while ranges split, and then two lost disks.** This found nothing after
  [the one bug](../new-snapshot-past-a-split-drops-a-half.md) was mended: 900 seeds of the episode `laggards`.
- **An aborted attempt commits after `recover`** (seed 210031825 of the episode `disaster`, at 0ccc4f19). It does, and must.
  One node of seven survived. Its log ended in a prepare that the others had overwritten in a later term, and it would
  have had the same log if that had been committed and acknowledged. The simulator now allows another outcome for just
  those attempts, and [the manual](../../../docs/operations.md) says so.
- **Snapshots beside splits, merges, discards, collection and crashes** were read step by step, for orders that the simulator seldom takes.
  That found [two](../new-snapshot-overtakes-a-new-half.md) [bugs](../new-row-applied-amid-a-snapshot.md). By reading alone, these are sound:
  - The collector runs beside the shards, but takes turns with an import, and skips a row that two chunks share. Reads look at the threshold afterwards.
  - A crash leaves rows that are ahead of their state. Splits, merges and discards save the state at once, so no replay crosses one.
  - The log is cut only up to a flushed state, and a removed replica's only after its state's deletion is flushed.
  - A snapshot's sender may itself hold half a snapshot. It passes on the raised threshold, and what it lacks is deleted later in the log.
- **Collection beside puts, imports, clears and compactions**, in one store, with three writers that replayed logs from below the threshold
  and took snapshots that broke off. All of 3,084 logs ended with the model's rows, 186 of them under the race detector. Without the lock between collection and puts, it failed.
- **[Refusing the rest of a snapshot](../new-row-applied-amid-a-snapshot.md) might keep a follower behind for good.** Random runs seldom
  get there, so a trial build refused two snapshots of each open replica, and had leaders offer needless ones. 300 seeds, half of them
  of the episode `laggards`, passed with 4,922 forced refusals and 13 natural ones.
- **A second reading** found nothing in the freezing and thawing of merges, the return of a removed replica, votes after an old disk,
  joint configurations, or messages from an earlier run of a node. No new test was written for those.

Still not tried: a power cut under TLS, stores of over 500 MB, more than 20,000 ranges in a power cut, and the container,
Kubernetes and systemd files. The read that took over 60 s after a power cut on xfs was not repeated. Seven more rounds on
encrypted ext4 lost none of 62,261 transfers.
