# A thousand nodes choke while ranges are made

Status: open. This cause is mended, and 1,000 nodes now make their ranges, but [collapse in a loss](../a-thousand-nodes.md#the-third-cluster).

**How it showed.** [1,000 nodes](../full-size.md#the-fifth-cluster), ten on each machine of four cores, formed a cluster. While 3,000 ranges
were made, control messages rose from 160,000 to 1.5 million a second, and stayed there. No transfer was committed.

**Cause.** New ranges moved to all buckets at once, so each node had many active peers, and pinged each five times a second. They now move
[to one bucket at a time](../pacing-moves.md#one-bucket-at-a-time).

**Test.** `TestUpkeepDoesNotGrowWithTheCluster` in `sim` bounds the active peers among 100 nodes, or 200 in the long checks.
No test is expected to fail, since the collapse has shown only with 1,000 real nodes. [The benchmark on separate machines](../../docs/benchmarking.md#from-several-machines) shows it with ten nodes on each of 100 machines,
at `--rate 2000 --ranges 60000 --await-loss us-east`, when that region is cut off for 38 s.
