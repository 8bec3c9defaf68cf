# The keys that a statement looks up were not counted, so one SELECT could kill a node

Status: fixed.

**How it showed.** `SELECT FROM t WHERE a = repeat('x', 8000) AND b = ANY (<900,000 integers>)`, on a key of those two
columns, killed a node of 2.5 GiB in seconds. So did such an UPDATE, the pruning of hash partitions, and 60 joins at
once that looked up keys of 8 KB. 150 idle transactions that had scanned such keys brought it to 2.2 GiB.

**Cause.** Only the number of keys was bounded. Each is a copy of all the values before it, and batches of look-ups held
4,096 of them.

**Fix.** Keys are counted as the statement's memory while they are built and held, so it fails with `53200`. A batch of
look-ups ends at 2 MiB of keys. The spans that a transaction has scanned count against the transactions' memory. A
search of an inverted index with more terms than fit reads the table instead.

**Test.** `TestTheKeysThatAStatementNamesAreCounted` in `sql`, and `TestTheSpansThatATransactionHasReadAreCounted` in
`kv/txn`. `TestASearchWithMoreTermsThanFitReadsTheTable` in `sql`.

**Cost.** A list of a million integer keys now counts about 55 MB against the sessions' memory.
