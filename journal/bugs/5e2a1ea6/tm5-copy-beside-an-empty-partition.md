# TM5. Beside an empty partition, a COPY into a busy one fails on every new connection

Status: fixed. An independent test of the fixes of REINDEX, policies and upgrades found it. 5e2a1ea6 has it too, and [the fix of TK6](tk6-empty-partition-fails-a-large-insert.md) misses it.

**Promise.** A load into a table that is being written may be as large as a transaction, and a retry can win a `40001`.

**Steps.** A node has `--memory 64MiB`. January's partition has 120 MB and takes five rows a second, and February's is empty. COPY 18 MB for January
through the parent, on a new connection for each try, as a script with `psql` does. It got `40001` in six tries of six. It commits without February.
With `--memory 384MiB`, 60 MB and 90 MB both committed.

**Cause.** COPY tells `mayMove` nothing of where its rows go, and only the session remembers that the last try met a busy partition.

**Fix.** The node remembers the failed load, by its partition. The first try at each node can still fail.

**Test.** `TestAnEmptyPartitionDoesNotFailAnInsertIntoABusyOne` now connects anew for each try, and fails without the fix.
