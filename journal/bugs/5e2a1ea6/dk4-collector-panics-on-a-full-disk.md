# DK4. The collector panicked on a full disk

Status: fixed. Found by an independent test of storage on small file systems.

**How it showed.** Five minutes after most of a table was deleted, with 400 KiB free: `panic: compacting a range: ... no space left on device`.

**Cause.** `compactIfEmptied` asserted that its compaction had no error. Any passing error of a step had the same effect.

**Fix.** The collector logs the error, and leaves the range to the store's own merges. The compaction also claims its room first.
Damage ends the node by [another way](dk7-unreadable-file.md).

**Test.** `TestTheCollectorOutlivesACompactionWithNoRoom` in `kv/replica/storage` panics without the fix.

**Cost.** Such a range may merge with its neighbour later.
