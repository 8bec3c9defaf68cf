# TA2. A claim by `ctid` found no job

Status: fixed. An independent test of transactions found it, on one node with no fault.

**How it showed.** Workers sent `DELETE ... WHERE ctid IN (SELECT ctid ... FOR UPDATE SKIP LOCKED)` to a queue of 3,000. While one was at work the others got no row, or waited and made it fail.

**Cause.** A match by `ctid` was planned as a scan of the whole table. From 2,048 rows on such a scan is fenced, and `SKIP LOCKED` passes over fenced rows.

**Fix.** An equality on `ctid` is a look-up of the primary key (`matchRowKey` in `sql/plan/rowkey.go`), also in a list or a join. A key of another table matches nothing.
And a statement with `SKIP LOCKED` takes no fence, whatever it scans.

**Cost.** Workers whose claim does scan the queue now conflict, and run again, where they were told that it was empty.

**Test.** `TestWorkersThatClaimByCtidDoNotMeet` and `TestAWorkerFencesNoQueue` in `server/node`. Both fail without the fix.
