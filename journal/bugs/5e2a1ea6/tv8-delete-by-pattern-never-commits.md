# TV8. An interactive DELETE by a key's pattern never commits on a busy table

Status: open. It was found with [the fix of the interactive TRUNCATE](interactive-truncate-never-commits.md), whose page has a failed attempt.

**Steps.** Beside steady inserts, send `BEGIN`, then `DELETE FROM log WHERE id LIKE '%x'`, where `id` is the primary key, and then `COMMIT`. It gets `40001` every time.
With `lower(id) LIKE '%x'`, on 3,000 rows, an insert waits and the DELETE commits.

**Cause** (read). The scan has a range, although that covers all keys. So it does not count as `Whole` in `exec/reads.go`, and gets no fence.

**Test.** `TestADeleteByAKeysLastLetterFinishesBesideInserts` in `server/node` is expected to fail.
