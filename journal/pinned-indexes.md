# Pinning the indexes, so that a look-up in a large store reads one block

Status: in use. It follows [sorted runs](sorted-runs.md), and corrects [the calculation for a terabyte](growing-data.md).

**Problem, and how we knew.** With 25 GB of narrow rows and the advised 800 MiB, a transfer read about 1.1 MiB, against 5 KiB at
3 GB. The indexes took 2.5 to 3.1% of the data in the block cache, and the filters 4.2%, while the cache was 1.3%. A miss read a
whole filter, or 64 KiB of an index, on a shard. After a restart every first look-up in a file did so.

**The floor.** A transfer and its read look for two accounts and four or five absent keys. That is about seven blocks if the
indexes are in memory and the runs' filters spare all else. A filter for the bottom would be larger than the cache.

## Options

| Option | Why not |
| --- | --- |
| Advise 80 GiB for a terabyte | A shard would still read 10 MB for one filter after a restart. |
| Filters in small blocks, in the block cache | A miss costs a read, as the block that it might spare does. |
| Our own iterators and block cache, with an index of 8 bytes a block | It is the fastest, but needs tombstones, cut tables and block properties again: some 700 lines on the path of every read. |
| **Pin each file's index as it is on the disk, beneath Pebble** | |

Only the last was built. Pebble reads an index block as before, and the file's `ReadAt` copies it from memory. So no rule of
reading changes, and old files are pinned as they are. Three things make that fit and keep it cheap:

- An index's keys share prefixes, and times below the GC threshold are rounded, so that they compress.
- A store of over sixteen block caches writes blocks of 8 KiB.
- An index is in parts of 2 KiB, and not 64, since each miss decompresses one.

Filters used to be kept by ranges of keys, only as they were written. They now belong to files, and are derived from Pebble's
list of tables at each change. That needs no care after a failed ingestion, and brings them back after a restart. Pebble uses
none in its last level.
