# TI1. A report fails after a write of no row

Status: fixed. An independent test of the fixes of reports and locks found it, on one node with no fault. It came with the fix of [KB41](kb41-jobs-that-never-commit.md).

**How it showed.** An open transaction ran a DELETE that found no row, and read one of 3,000 accounts. Another paid into that account.
The first then got `40001` from a sum of the accounts. So it did after `ON CONFLICT DO NOTHING`, and after a write that `ROLLBACK TO` had undone.
5e2a1ea6 commits all three, and so did the faulty build without the first statement.

**Cause.** Any plan with targets set `lastRun.writes`. `considerFence` then started the scan again at a later snapshot, although the earlier reads did not hold there.

**Fix.** An earlier statement counts only if the transaction still has a row to write. And the scan starts again only if the earlier reads hold.

**Test.** `TestAReportKeepsItsSnapshotAfterAWriteOfNoRow` in `server/node`. All its four cases fail without the fix.

**Cost.** The earlier reads are checked once more before a fence. A job whose first write finds no row gets no fence for a SELECT that follows, like one that reads first.

**Not covered.** A scanning statement that could write, but finds no row to, can still fail if an earlier read changes between that check and the fence. That was read, and not tried.
