# IB2: a statement did not hold the unique key that it freed

**Who found it.** An independent test of locks and unique keys.

**How it showed.** An open transaction had deleted a row, or changed its unique key. An INSERT of that key got `23505` at once, `DO NOTHING` dropped its row, and `DO UPDATE` deadlocked
with the first transaction's COMMIT. PostgreSQL waits, and inserts the row.

**Cause.** The removal of the index's entry was only staged, and its key was first claimed by the commit.

**Fix.** Every removal of an entry passes `holdFreed`, which locks the entry of a unique index together with the statement's other checks.
A transaction that is sent whole skips that, since no client can learn of its DELETE before its commit.

**Cost.** A lock for each freed key, and at most one trip for each 16,384 checks. In `TestWhatItCostsToHoldFreedKeys`, a DELETE by primary key takes one more trip. One that scans 100 rows takes 100 more locks
and no more trips, since it asks for the rows' locks at the same time. A queue's DELETE in an open transaction went from 4 trips to 5. We did not time these.

**Still open.** Each has a test that is expected to fail.

- IB2-many. A transaction holds only its first 20,000 freed keys. A leaseholder's locks are limited, and with no bound a purge of a table with two unique indexes would need two more for each row,
  so one that fitted would fail. A lock on a span of the index would keep out inserts of unrelated keys.
- IB2-upsert. `DO UPDATE` locks the key and then the row, and a DELETE the row and then the key. So they still deadlock if the upsert comes between the two, as after a `SELECT FOR UPDATE`.
  The upsert would have to give the key back while it waits, which is safe only if nothing earlier in its transaction rests on that lock.

**Tests.** `TestAUniqueKeyIsHeldByTheStatementThatFreesIt`. `TestWorkersThatFreeTheirJobsKeysDoNotConflict` guards queues.
