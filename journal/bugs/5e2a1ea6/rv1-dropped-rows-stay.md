# RV1, BL9. Dropped rows stayed on the disk and in every backup

Status: fixed. Found by a review of the design, and by an independent test of bulk work.

**How it showed.** After DROP TABLE, a backup of the empty database had tens of thousands of rows. The gateway had been restarted at once (RV1), or one transaction had
loaded a partitioned table twice (BL9).

**Cause.** Only a goroutine of the gateway knew which spans to discard. And a load counted as kept if any one of its spaces was.

**Fix.** The schema change stores a note of each span in its own commit, and the first range's leaseholder works those off every two seconds. The gateway still discards them at once if it can.
The spans include those spaces of a kept load that have no table.

**Tests.** `TestWhatACommitDropsGoesThoughItsGatewayDies` and `TestALoadThatIsOnlyPartlyKeptLeavesNothingBehind` failed without the fix.

**Cost.** The first range takes part in the commit of a change that drops keys, and each span takes one more small commit. The notes have the form that they had.

**The same mistake elsewhere.** Indexes, rewrites, REFRESH and temporary tables are in the test. TRUNCATE, and a commit that answers `40003`, have the same notes.
Rows that 5e2a1ea6 has left have no note, and their spaces cannot be told from those that a node has reserved. A restore leaves them out.
