# TM3. A large COPY fails while a REINDEX works on another table

Status: fixed. An independent test of the fixes of REINDEX, policies and upgrades found it. It came with [the fix of KB46](../new-schema-change-slow-after-a-loss.md).

**Promise.** [A load](../../../docs/loading.md) into a table that its transaction has truncated may have any size. The manual excepts a table with an index that
is being built, but this REINDEX has yet to reach the table.

**Steps.** On a node with `--memory 128MiB`, start a REINDEX SCHEMA whose first table takes five seconds. Meanwhile send BEGIN, TRUNCATE and a COPY of 100 MB
for another table that has a row and an index. It failed with `53200` in two runs of two. It commits without the REINDEX, and in 5e2a1ea6.

**Cause.** The first step gives all the tables their copies, as `Building`, and `exec/load.go` takes no table that has one. The load does not wait for it.

**Fix.** A REINDEX adds each copy only when it comes to that index. A TRUNCATE ends the copy of its table, which has nothing
left to do. A load into the very table that is being rebuilt is still limited to one commit, as beside CREATE INDEX.

**Test.** `TestARebuildHasOneCopyAtATimeAndATruncationEndsIt` fails without the fix.
