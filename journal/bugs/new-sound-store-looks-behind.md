# After a kill, a sound store was refused as damaged

Status: fixed. No release had it.

**How it showed.** One node was killed again and again while its tables were rewritten and truncated. At the fifth restart it said
that its MANIFEST was damaged or older than its log, and would not start. Nothing had been lost.

**Cause.** The log notes how far the store is durable, which was worked out as an ingestion's first sequence number plus its
count of tables. Since [the store merges its own runs](../sorted-runs.md), an ingestion also cuts tables, and Pebble counts what
is left of those. So the note could be a little ahead, until the next change.

**Fix.** The position is taken from the tables' own sequence numbers.

**Test.** `TestAStoreWhoseTablesWereCutIsNotBehindItself` in `disk/mvcc`. The simulator's stores are too small to be cut, and a
merge's later excisions mostly made up the difference, so the check of lost power had passed.

**Cost.** None.
