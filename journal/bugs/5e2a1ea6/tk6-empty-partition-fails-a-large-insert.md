# TK6. An empty partition makes a large INSERT into a busy one fail at every try

Status: fixed. Found by an independent test of clients, SQL and loads, on one node and with no fault. 5e2a1ea6 commits the same statement.

**Promise.** A load into a table that is being written may be as large as a transaction, and a retry can win a `40001`.

**How it shows.** A node has `--memory 384MiB`. January's partition has 120 MB, and takes a row a second. February's is empty.
An `INSERT ... SELECT` of 30,000 rows of 2 kB into January, through the parent, failed with `40001` in 6 tries of 6. Sent by itself, it took a minute to fail.
Without February it commits in a second. With `--memory 64MiB`, a COPY of 18 MB did the same once.

**Cause.** It was read in the code. `mayMove` in `sql/copyroute.go` chooses a load if any partition is empty. `finishLoad` then refuses the busy one, and the next
run chooses as before. Since [the fix of BL11](bl10-loads-of-any-size.md), smaller statements come to that choice.

**Fix.** An INSERT counts on its rows going to empty partitions only if all of them have so far. If later rows go to a busy
one, that try fails, and the node's next does not count on it. That holds for COPY too.

**Test.** `TestAnEmptyPartitionDoesNotFailAnInsertIntoABusyOne` fails without the fix.
