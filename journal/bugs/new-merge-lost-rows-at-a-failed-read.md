# A merge lost rows when one read of a table failed

Status: fixed. Both faults came with 6a014b63, and were in no release.

**How it showed.** A reader of the new merges asked what a step does when it is repeated. A test then failed each use of a table
in turn. After some of those, the store had 169 of its 210 rows, and no error.

**Two causes.**

1. A step puts its table into the new run, and then cuts those keys out of each old run. A cut fails if Pebble cannot open the table,
   as when the process has too many open files. The step was then repeated with the old runs alone. Its new table replaced the
   first, which had the only copy of what had been cut.
2. To cut a table, Pebble v2.1.7 seeks the first key that stays, and does not look at that iterator's error. After `EIO`, or a
   block that fails its checksum, it drops the whole rest of the table, and reports success.

**Fix.** A step reads its own output as one more input, as a merge into the bottom always did. And if any read of a table fails
during a change of the files, the manifest refuses that change, so the node stops with its files whole (`mvcc/cutguard.go`).
That also covers the tables that an ingestion splits. Pebble's compactions cut no table, since we leave that option off.

**Wrong guess.** We took the first cause for the only one. The test kept failing, for reads whose error nobody had returned.

**Test.** `TestNoFaultOfATableDuringAMergeLosesRows` in `mvcc`. The older tests failed only writes.

**Cost.** One empty input for each step.
