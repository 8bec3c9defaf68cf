# J3, J7. The examples committed half a transfer, or gave one transfer two keys

Status: fixed. Found by an independent test from the side of a payments engineer.

**How it showed.** An exception between two statements of the Python example committed the debit with no credit, under the
key (J3). An id in capitals was one key in Java and another in the other three, so a paid transfer was called declined, and a
declined one was paid (J7).

**Cause.** psycopg sends its Sync when a pipeline's block is left, also by an exception, and the pipeline had no BEGIN.
PostgreSQL commits that too. A key is text, and an id has several spellings.

**Fix.** All four examples send BEGIN and COMMIT, and use the id's one canonical spelling. The manual says to.

**The same mistake.** All four took any error of class 23 for a refusal. So a transfer that was retried after its key had
been deleted was called declined, as it broke the primary key of `transfers`. They now ask the ledger after a refusal too.
The Java example ignored `PGPASSWORD`.

**Test.** `clients/run.sh examples` interrupts the Python example before each statement, and retries each example with the
other spelling, and after the keys are deleted.

**Cost.** A declined transfer makes one more read.
