# C3. Changes were lost if a root's replica identity was not its partitions'

**Found by** an independent test of the connectors.

**How it showed.** With `publish_via_partition_root` and `REPLICA IDENTITY FULL` on the root alone, updates and deletes did nothing, and a large value became NULL.

**Cause.** PostgreSQL describes the root's identity, and logs the old row by the partition's. We took that row for a whole one.

**Fix** (`subscription/identity.go`).

- If only the local partitions have keys, a row is found by those and the partition's columns.
- A NULL in the old row never replaces a large value that has not changed.
- No message says that an old row is incomplete, so the worker asks the source which tables are partitioned, and what their partitions log. If a key may be
  incomplete, its row must be found, or the subscription stops. We did not narrow the key to what the source logs, since that answer is of today and the stream may be older.
- A change that lacks a value which it needs stops the subscription. That covers an insert that a row filter has made of an update, which stored an empty text.

**Tests.** `TestARootsReplicaIdentityNeedNotBeItsPartitions` and `TestAChangeThatSaysTooLittleStopsTheSubscription` were seen to fail without the fix.
`TestACopyThroughRegionfastEqualsOneThatPostgreSQLKeeps` compares fourteen kinds of table with PostgreSQL's subscriber.

**Cost.** One more query for each batch with such doubtful rows, which is a scan if the table has no key. If such a row is truly missing, the subscription stops where it did nothing.
A partition that gets another identity while a stream is open is known only from the next stream, unless its old rows have NULL in the key.

**An update that changes nothing** stopped the subscription too, if the table has no key here. Its new row is its old one, so it is now found and applied,
unless it has a large value, which is not sent. The second test above has it, and was seen to fail without this.
