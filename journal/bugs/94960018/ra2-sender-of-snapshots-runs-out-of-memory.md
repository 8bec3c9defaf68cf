# RA2: a sender of snapshots ran out of memory

**Who found it.** An independent test of replicas.

**How it showed.** A node with `--memory 384MiB` had 300 values of 1 MiB in 50 ranges. Four nodes joined, and it grew to over 1,600 MiB. Under a hard limit of 1,152 MiB it died.

**Cause.** Each snapshot read eight chunks ahead, whatever their size, and a chunk has at least one whole version. Sixteen snapshots did so for each shard and each receiver, and nothing counted the bytes.

**Fix.** `readBudget` counts the unsent chunks of all of a node's snapshots. Snapshots that wait in line stop reading at 8 MiB. Those at the head of a line go on to 16 MiB, and may have one chunk up to 24 MiB. Beyond that, one snapshot for each receiver and priority may read one chunk. The same run now peaks at 319 MiB.

**Options that were not taken.** A plain limit deadlocks: the chunks that fill it may belong to snapshots that wait behind one that cannot read, or to a receiver that has stalled. One chunk for every head of a line cannot deadlock, but is shards times receivers times the largest value. So the overdraft is for each receiver, and passes to another snapshot after a second if its chunk has not been sent. Neither option was measured.

**Cost.** With wide rows, fewer chunks are ready when a turn comes. The speed of a rebuild was not measured again.

**Test.** `TestSnapshotsOfWideRowsShareOneBudgetAndAllEnd`.
