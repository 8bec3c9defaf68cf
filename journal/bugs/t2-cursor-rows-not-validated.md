# T2. A cursor's rows escaped validation when a statement started again

Status: fixed.

**How it showed.** A transaction had a cursor open, and called a function that updates a row. It built on another
transaction's update, fetched a row as it was before that same commit, and committed.

**Cause.** A cursor is run to its end before a write, and a function may fetch from one, inside the statement that calls
it. When a lock showed a newer row, that statement forgot all its reads, the cursor's among them, and the snapshot moved
up.

**Fix.** `Txn.KeepReads` puts the reads so far out of a restart's reach. A cursor calls it for every row. So does a
statement that streams rows to the client, or does what it cannot take back, since its transaction can go on from a
savepoint.

**Test.** `TestACursorsRowsAreValidatedWhenAStatementStartsAgain` in `sql`.

**Cost.** Such a statement gets `40001` if what it read before the cursor ran has changed too.
