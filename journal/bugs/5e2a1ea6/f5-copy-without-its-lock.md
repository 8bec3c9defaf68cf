# F5. A COPY committed after its session had lost its advisory lock

Status: fixed. Found by an independent test of clients' histories.

**How it showed.** An importer's node was paused for 3 s in the middle of a lone COPY. A second importer took the lock and loaded the file, and the first COPY committed too.

**Cause.** The commit left out the fencing tokens if the transaction's savepoint was zero. Rows that go in blocks do not count in a savepoint.

**Fix.** `transaction.hasWrites` counts blocks too.

**Test.** `TestNoCopyCommitsOnceItsSessionsAdvisoryLockWasTaken` tries all three routes. The one in blocks failed without the fix.

**Cost.** Such a COPY checks its tokens, as any write does.

**The same mistake elsewhere.** The other readers of a savepoint in package `sql` cannot come after blocks, since only the commit follows those.
