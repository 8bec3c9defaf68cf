# TE4. After a large REINDEX, a deferred foreign key checks a row's old values

Status: fixed. Found by an independent test of the fixes of loads and rights. The fix of LD9 misses it.

**How it showed.** A table of 140 MB had no primary key, on a node with 128 MiB. A transaction inserted a row with no parent, ran
`REINDEX INDEX`, and then gave the row a parent. COMMIT failed with `23503`, in 2 runs of 2. It commits without the REINDEX. The check
passes with a primary key, and in PostgreSQL 15. In 5e2a1ea6 the transaction fails earlier. A true orphan is still refused.

**Cause.** A REINDEX of so large a table moves its rows, and those with no key get new IDs. `DeferredCheck.Recompiled` in
`exec/foreign.go` then keeps the old key, under which the row stays as it was before the move.

**Test.** `TestADeferredCheckFollowsARowWithNoKeyThroughAReindex` in `sql` fails without the fix.

**Fix.** A row with no primary key keeps its ID when it moves.

**Cost.** None.
