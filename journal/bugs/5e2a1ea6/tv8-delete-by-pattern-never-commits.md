# TV8. An interactive DELETE by a key's pattern never commits on a busy table

Status: fixed. It was found with [the fix of the interactive TRUNCATE](interactive-truncate-never-commits.md), whose page has a failed attempt.

**Steps.** Beside steady inserts, send `BEGIN`, then `DELETE FROM log WHERE id LIKE '%x'`, where `id` is the primary key, and then `COMMIT`. It gets `40001` every time.
With `lower(id) LIKE '%x'`, on 3,000 rows, an insert waits and the DELETE commits.

**Cause.** The plan is a union of one index, which finds only as it runs that the pattern has no fixed start, and then reads the whole table.
That scan still counted as one by keys in `exec/reads.go`, and so got no fence.

**Fix.** `Scan.isUnbounded` looks at the patterns of the run, in a union's arms as in the scan's own ranges.

**Test.** `TestADeleteByAKeysLastLetterFinishesBesideInserts` in `server/node` fails without the fix. Its first version could never have passed: it waited for one insert
before it committed, and a fence is lifted once its client has been idle for a second. It now commits beside steady inserts.

**Cost.** Such a statement holds up the table's writers, as any other scan of a whole table by a writer does.
