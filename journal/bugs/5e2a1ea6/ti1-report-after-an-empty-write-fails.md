# TI1. A report fails after a write of no row

Status: open. An independent test of the fixes of reports and locks found it, on one node with no fault. It came with the fix of [KB41](kb41-jobs-that-never-commit.md).

**How it showed.** An open transaction ran a DELETE that found no row, and read one of 3,000 accounts. Another paid into that account.
The first then got `40001` from a sum of the accounts. So it did after `ON CONFLICT DO NOTHING`, and after a write that `ROLLBACK TO` had undone.
5e2a1ea6 commits all three, and so does this build without the first statement.

**Cause.** Any plan with targets sets `lastRun.writes`. `considerFence` then starts the scan again at a later snapshot, although the earlier reads do not hold there.

**Test.** `TestAReportKeepsItsSnapshotAfterAWriteOfNoRow` in `server/node` is expected to fail.
