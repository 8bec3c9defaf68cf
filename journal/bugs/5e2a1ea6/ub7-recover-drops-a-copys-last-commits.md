# UB7. `recover` drops an old copy's last commit in a range that has split since

Status: partly fixed. Found by an independent test of the late fixes. It is what is left of [TW2](tw2-only-copy-is-set-aside.md).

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

**Fix.** As a replica makes a leftover, it plays the rest of its log on a copy of its state, and writes the rows that fall in the leftover (`repair/lastcommits.go`).
An outcome is a fact even if its entry was never committed. It stops at a split, a merge or a discard. A record with no outcome is committed if it is the whole transaction, lies within the leftover and has no delta.
No sound range can get those rows: the replica still holds the keys, and a snapshot or a merge replaces all of a leftover's rows.

**What stays open.** A commit is still lost if its outcome is not in the log, and it has keys outside the leftover or a delta, as a transfer has. So is one that follows a split, a merge or a discard that the replica had not applied.

| Other design (by argument) | Why it lost |
| --- | --- |
| Commit every record | Another range may have refused the transaction, or committed it at a later timestamp. |
| Keep the records with the leftover, and let the salvaged range recover them | That would be the whole fix, as long as the other ranges remember the outcome. It changes the disk's format and every path that cuts a leftover, and was not tried. |
| Have a replica that is behind apply its whole log | The range's sound half may have other entries there. |

**Tests.** `TestAnOverrideKeepsTheLastCommitOfACopyThatMissedASplit` in `sim` has both cases. It and the two tests in `kv/replica/lastcommits_test.go` fail without the fix.
On real processes the steps above kept all twelve rows in 3 of 3 runs. `TestAnOverrideKeepsACopysUnresolvedCommitOnBothSidesOfASplit` is expected to fail.

**Cost.** A replica that makes a leftover reads the unapplied end of its log once, and writes its rows in one batch. No commit's path has changed.
