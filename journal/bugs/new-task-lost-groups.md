# A long scan lost the groups that its task met first

Status: fixed. It came with 6da8ac0e, and was in no release.

**How it showed.** Of 367 random reports on 90,000 rows of a real node, four differed from PostgreSQL's. A filtered
`GROUP BY` counted 6,705 of its 45,162 rows. A plain `sum` lost all of its rows if the filter passed none of the shard's two slices.

**Cause.** The shard copied the list of groups into the reply after each slice. The task that took the scan over added
groups to that list, and never copied it again. The older groups were shared, and so came out right.

**Fix.** One function completes the reply, for the shard and for the task.

**Why no test saw it.** The generated reports have under 128 rows in a range, so no task ran them. The simulator's long
scans had no tallies. A sum over a whole table has its one group from the first row on.

**Test.** `TestALongScanCountsTheGroupsThatItsTaskMeetsFirst` in `sim`.

**Cost.** None.
