# M15. A large transaction got 40001 for a write to a table that it never used

Status: fixed.

**How it showed.** A report looked up 200,000 keys and wrote a total. In a cluster that had had over 224 tables, a write
to a table created between the two failed its commit.

**Cause.** A large transaction remembers one span for each index, and told indexes apart by two bytes. From space 224
on, up to 256 tables share those.

**Fix.** It takes the whole numbers of the space and the index.

**Test.** `TestReadsAreCondensedWithinOneIndex` in `kv/txn`.

**Cost.** None.
