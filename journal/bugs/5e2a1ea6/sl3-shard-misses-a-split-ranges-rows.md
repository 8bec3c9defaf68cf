# SL3. A shard could miss the newest rows of a range that had just split off

Status: fixed. It was a lead of an independent review of the core.

**How it showed.** Only in a unit test. A shard reads a row, the store begins a new arena, and another shard commits a row. The first shard calls `Rows.Commit`, as a follower does
before it answers, and does not find that row. On a node, the second shard would be applying a split, and the first would have to open the new half and read it, all in one turn.

**Cause.** A shard's reader moved to the store's present arenas only at the end of a turn, or if the shard had something of its own to commit.

**Fix.** `Rows.Commit` always refreshes the reader.

**Test.** `TestAShardReadsWhatAnotherHasCommittedDuringItsTurn` in `kv/replica/storage` fails without the fix.

**Cost.** One atomic load for each read at a follower.
