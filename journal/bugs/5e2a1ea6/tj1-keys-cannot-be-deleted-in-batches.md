# TJ1. Old idempotency keys cannot be deleted in batches, nor under LOCK TABLE

Status: open. An independent test of the core found it. 5e2a1ea6 has it too, and the fix of L7 did not cover it.

**The promise.** A batch job that is sent whole finishes on a busy table. `LOCK TABLE ... IN SHARE MODE` keeps out all of a table's writers.

**Steps.** On one node, keep eight clients committing under new idempotency keys, until there are 9,000.

1. Send `DELETE FROM regionfast.idempotency_keys WHERE key IN (SELECT key FROM regionfast.idempotency_keys WHERE committed_at < $1 ORDER BY committed_at LIMIT 1000)`.
   It got `40001` in ten tries of ten. It also does without ORDER BY, if few keys are old.
2. Send `BEGIN` and `LOCK TABLE regionfast.idempotency_keys IN SHARE MODE`, which is the manual's advice for a job that loses. The lock is granted, but 304 to 576 keys
   were written in the next half second. A plain DELETE under it then got `40001`.

Both work on an ordinary table that the same transactions write. A plain DELETE of all old keys works too, but it must fit in one transaction.

**Cause.** `Session.writeKey` passes no gate, so the table's lock stops nobody, and `chooseTablesToLock` leaves system tables out for that reason.
The fix of L7 allowed a fence instead, but only the scan whose rows are changed takes one, and the subquery's scan does not.
