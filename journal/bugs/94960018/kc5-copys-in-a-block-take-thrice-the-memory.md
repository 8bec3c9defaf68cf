# KC5: COPYs inside transaction blocks took several times the node's memory

**Who found it.** An independent test of the fix of [SA7](sa7-copies-with-duplicates-take-thrice-the-memory.md).

**How it showed.** Seven clients each sent BEGIN, a COPY of 300,000 rows and COMMIT, into a table with a primary key, a unique column and ten rows. A node with `--memory 800MiB` grew to about 3,000 MiB, where 2,090 are allowed, and all seven failed. Seven `INSERT ... SELECT`s did the same.

**Cause.** Such a COPY goes row by row, and each key was counted as about 360 bytes. A heap profile of one, with 600,000 keys, showed 580 MB live while it was open: about 240 in the transaction's buffer, and 310 in the leaseholder's locks. Its commit took that to 935 MB, or 1,600 bytes a key. The collector allows half as much again. So the count refused nobody before the guard on the live heap stopped them all.

**Fix.** Every transaction but the one with most keys counts 2 KiB more for each key that it writes or locks exclusively (`kv/txn/memory.go`). That one is held only to the old count, so what was admitted alone still is, and one of a crowd goes through. A refused transaction may stop a far larger one, by the same rule as before. A COPY that is a transaction of its own, and had chosen inserts for its scattered rows, runs again in blocks if it is refused.

Each line is one run on a busy machine, with the peak of the node's anonymous memory.

| Work, each in a transaction block | MiB | Committed | Seconds |
| --- | --- | --- | --- |
| Seven COPYs of 300,000 rows, written keys counted | 1,387; 1,404 | one | 15 |
| Two; three such COPYs | 1,283; 1,366 | one | 11; 13 |
| Seven COPYs of 100,000 rows | 1,199 | three | 12 |
| Seven `INSERT ... SELECT`s | 3,178; 3,057 | none | 23; 17 |
| The same, once locked keys were counted too | 1,365 | one | 16 |
| Seven COPYs of 300,000 rows, in the end | 1,363 | one | 16 |
| One COPY of a million rows, with one key each | 2,294 | it did | 10 |

SA7's case took 500 and 484 MiB.

**A wrong guess.** The first fix counted only written keys. An INSERT locks its keys as it goes and writes them at its end, so it was charged too late.

**Cost.** Fewer large writers fit at once. Two of those COPYs used to succeed together, at 2,395 MiB, and now one gets `53200`. Transactions of under 256 KiB are not counted, as before.

**What remains.** One transaction of over about 500,000 keys can still take a node beyond the bound, as the last line shows. To refuse it would break the promise of a million rows, so the cure is smaller locks and entries. Shared locks have no surcharge, since a load takes one for each parent. Each gateway counts only its own transactions, so several can still fill one leaseholder, whose limit counts 256 bytes for a lock that takes about 500.

**Tests.** `TestACrowdOfLargeWritersIsHeldToWhatItsKeysReallyTake`, `TestTheLargestWriterIsHeldOnlyToItsCount`, `TestKeysThatAStatementHasLockedCountBeforeItWritesThem` and `TestScatteredRowsGoInBlocksIfTheNodeHasNoMemoryForInserts`.
