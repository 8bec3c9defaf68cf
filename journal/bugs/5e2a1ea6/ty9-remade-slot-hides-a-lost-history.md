# TY9. A slot that was made again hides a lost history from its consumer

Status: open. Found by an independent test of the drivers and connectors, on 08335469. [The fix of KB15](kb15-consumer-is-not-told-of-lost-commits.md) misses it.

**Promise.** If only the folders are put back, a consumer that names no position gets `55000` if it has confirmed a transaction since the copies.

**How it shows.**

1. Make a slot on a lone node, insert row 1, and have `pg_recvlogical` confirm it. Stop the node, copy its folder, and start it.
2. Drop the slot, and make it again under the same name. Insert row 2, and have that confirmed.
3. Put the copy back, insert row 3, and start `pg_recvlogical` again.

It gets row 3 with no error, and keeps row 2, which the database has lost. That was so in two runs of two. If the slot is kept, it gets `55000`.

**Cause (read).** `memoOf` in `sql/feed/memo.go` ignores a memo of a slot with another `Created`. The new slot's memo has replaced the old one's.

**Test.** None yet.
