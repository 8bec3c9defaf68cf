# UB7. `recover` drops an old copy's last commit in a range that has split since

Status: fixed. Found by an independent test of the late fixes. It is what is left of [TW2](tw2-only-copy-is-set-aside.md).

**The promise.** The changelog said that `recover` keeps the rows of a folder that was put back while new nodes caught up. The manual allows it "a lagging survivor's rows", but this folder had the commits.

**To repeat it.**

1. On a lone node, make a table of twelve ranges, with 4,000 rows in the upper half of each. Commit one more row at the end of each, and copy the folder at once.
2. Split each range below its rows. Have two nodes join with `--catch-up-rate 1MiB`.
3. Two to four seconds later kill the founder, put the copy back, remove its stamp page, and start it. After 15 s run `recover`.

Between 2 and 10 of the twelve last rows are missing, in 4 of 4 runs. That is one for each range that the log says carries on "with the rows of an older one". Both runs without the splits kept every row.

**Cause.** The last entry is in the copy's log, which does not know it to be committed, and a replica that is behind never leads. A snapshot of the left half then replaces that log.
`LeaveRows` in `repair/leftovers.go` kept only the applied rows of the right half.

That first reading missed a second case. A leader logs an outcome only with its next proposal, or after a while. So the copy may have just the prepare record, which a leftover drops.
In the simulator the outcome was not on the disk 600 ms after the commit, and was after 1 s. A copy taken after 2 s lost nothing.

In that state `status` says of the right half only that "this node has heard nothing of it", and no log names `recover`. A second reader saw that in a test of one node that grew to two.

**Fix** (`repair/unresolved.go`). An unsafe recovery now treats a leftover as it treats an old replica. As a replica makes a leftover, it plays the rest of its log
on a copy of its state. The rows go to the store, and the records and outcomes that remain go into the leftover's note. The range that starts from the leftover
takes them over, and recovers the records as after any failover.

| Design | Verdict |
| --- | --- |
| **Keep the records and outcomes with the leftover** | Built. The note grows, so the disk's format is 16. Older notes are read as having no records. |
| Commit a record that is a whole transaction, lies within the leftover and has no delta | Built first, as `lastcommits.go` in cb830dda. A plain `UPDATE` of one row is a delta, and was lost in 4 of 4 runs on real processes. So was every transfer. |
| Keep only the applied rows, and call the rest [KB18](kb18-what-recover-loses.md) | Simplest, but it loses commits that are whole on a surviving disk. |
| Commit every record | Another range may have refused the transaction, or committed it at a later timestamp. |
| Have a replica that is behind apply its whole log | The range's sound half may have other entries there. |

**A second bug, from reading.** A snapshot that broke off may have brought a row that has a record's addition already. Recovering the record would make the addition
twice, in an old replica too. So before a range carries on alone, a record gives up each write whose row has a version of that transaction, or a version that is newer than the state.

**Outcomes that the others have dropped.** If the survivor has only the record, its other ranges must say whether it committed. They drop an outcome some seconds after every range has applied it,
which an old copy later forgets. We first argued that a search of their rows is no use, since it finds nothing once the history is collected, or in a range that was only read.
A second reader refuted that: it shows that the search is incomplete, and yet it saves every transfer whose entries are still there. So a query for a record in a range that has been through
an unsafe recovery now has a flag. A range that may have dropped the outcome then looks for a version of that attempt in its keys, and one such version outweighs any number of refusals.
No other recovery reads rows, or waits for more answers than before.

**What `recover` still loses** is part of KB18. Take a transaction that reads in range A and writes in range B, whose only survivor has its record. In one run A prepared, and it committed. In the other A refused it.
Once A has dropped the outcome, every surviving disk is the same in both runs, so no rule keeps the first and aborts the second. Only keeping every outcome for ever would. The same holds once A's versions are collected.
A third range's rows could still tell in some cases. They are not asked if the anchor has no trace, since only the anchor's record lists the participants. To list them in every record would cost each commit.

**Tests.** `TestAnOverrideKeepsTheLastCommitOfACopyThatMissedASplit` in `sim` restarts the node between the leftover and the recovery. Its addition and its transfer were seen
to fail without the fix. `TestAnOverrideKeepsACommitThatAnotherRangesRowsShow` has two planted bugs, and `TestAnOverrideAbortsARecordOfWhichNoOtherRangeHasATrace` shows the limit. `kv/replica/unresolved_test.go` has the note and the second bug.
On real processes we repeated the steps above with a plain `UPDATE` as each range's last commit. All twelve were kept in 3 of 3 runs, where cb830dda kept two and four.

**Cost.** A replica that makes a leftover reads the unapplied end of its log once. The note has a few seconds of outcomes, and stays in memory. No commit's path has changed.
