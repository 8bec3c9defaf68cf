# A TRUNCATE during an index build left entries without rows

Status: fixed.

**How it showed.** It was found by reading, and then reproduced. No random run had met it.

1. `CREATE INDEX` or `ADD UNIQUE`, as a statement by itself, reads a table's rows.
2. Another session truncates the table. It has under 10,000 keys, so those are deleted in place.
3. The build writes the entries of the rows that it has read, and succeeds. The table is empty, and its index is not.

**Cause.** A build relies on every writer of a row to write the row's old entry, if only to delete what is not there.
`TRUNCATE` deleted only the entries that it found. A larger table gets new keys, which the build did notice.

**Fix.** A `TRUNCATE` in place gives new keys to each index that is being built (`sql/ddl/table.go`). The ranges then turn
the build's writes away. The table keeps its splits and homes.

**Test.** `TestATruncationAtAnyStepOfABuildLeavesNoEntryBehind` in `sql`. On three real nodes, 23 of 319 builds that
raced a `TRUNCATE` left a wrong index. With the fix none of 768 did, and 83 failed with `40001`.

**Cost.** A build that is reading the table at that moment fails with `40001` and leaves nothing, as it already did for a
larger table. In PostgreSQL the `TRUNCATE` would wait.
