# Rows of a snapshot that a crash broke off kept their space

Status: fixed.

**How it showed.** In 5 of 300 seeds of a fuzzer that crashes nodes between any two writes, a node ended with rows of keys that
it had no replica for. Not even a DROP of their table removed them.

**Cause.** A snapshot is merged into the rows as it comes, and only memory knows of it until it is whole.

**Fix.** A node that starts clears all rows that are neither in a range's span nor in a leftover. Nothing could read them,
since a range [keeps nothing that it finds](new-half-a-snapshot-outlives-a-crash.md) under the keys that it gains. An earlier try
at this could not tell them from [the rows that a survivor keeps](new-recover-drops-rows-of-a-survivor.md) for `regionfast
recover`. Those now have notes on the disk.

**Test.** `TestAPartOfASnapshotDoesNotOutliveARestart` in `sim`.

**Cost.** At each start, one seek for each run of keys that the node has no replica of.
