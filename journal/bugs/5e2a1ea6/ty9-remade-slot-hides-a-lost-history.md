# TY9. A slot that was made again hides a lost history from its consumer

Status: fixed. Found by an independent test of the drivers and connectors, on 08335469. [The fix of KB15](kb15-consumer-is-not-told-of-lost-commits.md) misses it.

**Promise.** If only the folders are put back, a consumer that names no position gets `55000` if it has confirmed a transaction since the copies.

**How it shows.**

1. Make a slot on a lone node, insert row 1, and have `pg_recvlogical` confirm it. Stop the node, copy its folder, and start it.
2. Drop the slot, and make it again under the same name. Insert row 2, and have that confirmed.
3. Put the copy back, insert row 3, and start `pg_recvlogical` again.

It gets row 3 with no error, and keeps row 2, which the database has lost. That was so in two runs of two. If the slot is kept, it gets `55000`.

**Cause (read).** `memoOf` in `sql/feed/memo.go` ignores a memo of a slot with another `Created`. The new slot's memo has replaced the old one's.

**Fix.** A memo lists the dropped slots of its name. If one of those comes back, all that its successor has sent is a gap.
A later `Created` alone proves nothing: after folders are put back, time runs again, and a new slot may be made before the lost one was.

**Test.** `TestAMemoShowsThatASlotHasComeBackAfterItWasMadeAgain` in `sql/feed`, which was seen to fail without the fix.

**What is left.** The machine must have streamed both slots. Otherwise it is [the known issue](kb15-consumer-is-not-told-of-lost-commits.md) of machines that remember nothing.
