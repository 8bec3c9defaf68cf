# TW1. After `recover`, an old range takes the keys of sound ranges that had split off

Status: fixed. Found by an independent test of the fixes of old folders and connectors. [The fix of TQ1](tq1-survivor-keeps-a-lost-split.md) brought it.

**The promise.** [The manual](../../../docs/operations.md) says that ranges which have a majority keep it through `recover`, and that commits are lost
only where three of a range's disks are missing or old.

**To repeat it.**

1. Start two nodes in each of five regions. Make a table of twelve rows, and see which five nodes have its range.
2. Copy the folders of four of those.
3. Split the table at each row, and wait until some of the new ranges have moved to the other five nodes. Update the rows of those ranges.
4. Kill the first five nodes. Put the four copies back, remove their stamp pages, and start them.
5. Run `regionfast recover --accept-data-loss`.

The updated rows now read as they were before, with no error, although none of their five nodes has failed. That showed in 2 of 2 runs.
A run whose copies were taken after the splits passed. On fc9ab64e those rows keep their updates, and the rows of the other halves time out.

**Cause** (read). The old range leaps in generation unless its poll finds a newer half. But only its voters are polled, and each looks only at its own
disk (`Shard.hasNewer`). Ranges in different buckets share no node, so the old descriptor outranks the halves that have moved.

**Fix.** The leap of the generation is undone. No release had the leap. The same loss could still come later: see [TQ2](tq2-old-range-outgrows-sound-halves.md).

**Test.** The steps above were repeated on real processes. `TestAnOverrideLeavesSoundHalvesTheirKeys` in `sim` plays them.
