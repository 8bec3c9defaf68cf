# OL3. A node that was told to stop dropped its queued audit entries

Status: fixed. An independent test of the manual read it in the code.

**How it showed.** After 100 refused logins and a clean stop, the table had only those within the rate. The count of the others was nowhere.

**Cause.** The queue's writer simply ended with the node.

**Fix.** Once its clients have gone, a node prints its counts, and writes them with the rest of the queue.

**Test.** `TestANodeThatStopsWritesItsQueuedAuditEntries`.

**Cost.** A node that has such entries and no majority takes 3 s longer to stop. They are then only in its own log.
