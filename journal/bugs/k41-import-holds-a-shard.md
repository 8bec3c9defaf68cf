# K41. One chunk of a snapshot could hold its shard for many seconds

Status: fixed.

**How it showed.** By measuring what had been admitted. A replica that was away while most of its rows were deleted and
collected gets one small chunk for them all. With four million narrow rows, 72 MB, importing it took 2.5 s. A full range
would take 18 s, during which an eighth of the node's ranges stand still.

**Cause.** The import deleted each version that the chunk lacked by itself.

**Fix.** After 20,000 such deletions, the rest of any run of 64 goes with one range tombstone.

The other two parts of K41 are bounded. One step of an iterator over those four million tombstones took 0.14 s, and
two seconds later a compaction had removed them. A transaction's read spans are condensed, and count against its memory.

**Test.** `TestImportingAChunkDoesNotVisitEveryRowThatItRemoves` in `disk/mvcc`.

**Cost.** None.
