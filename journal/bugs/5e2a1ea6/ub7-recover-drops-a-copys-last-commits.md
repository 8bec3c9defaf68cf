# UB7. `recover` drops an old copy's last commit in a range that has split since

Status: open. Found by an independent test of the late fixes. It is what is left of [TW2](tw2-only-copy-is-set-aside.md).

**The promise.** The changelog says that `recover` keeps the rows of a folder that was put back while new nodes caught up. The manual allows it "a lagging survivor's rows", but this folder had the commits.

**To repeat it.**

1. On a lone node, make a table of twelve ranges, with 4,000 rows in the upper half of each. Commit one more row at the end of each, and copy the folder at once.
2. Split each range below its rows. Have two nodes join with `--catch-up-rate 1MiB`.
3. Two to four seconds later kill the founder, put the copy back, remove its stamp page, and start it. After 15 s run `recover`.

Between 2 and 10 of the twelve last rows are missing, in 4 of 4 runs. That is one for each range that the log says carries on "with the rows of an older one". Both runs without the splits kept every row.

**Cause** (read). The last entry is in the copy's log, which does not know it to be committed, and a replica that is behind never leads. A snapshot of the left half then replaces that log.
`LeaveRows` in `repair/leftovers.go` keeps only the applied rows of the right half.

In that state `status` says of the right half only that "this node has heard nothing of it", and no log names `recover`. A second reader saw that in a test of one node that grew to two.

**Test.** `TestAnOverrideKeepsTheLastCommitOfACopyThatMissedASplit` in `sim` is expected to fail.
