# K22. An offset that rises at each cold start

Status: argued, and not built. A review of the known bugs asked for it, as [KB14](../new-consumer-skips-after-folders-are-put-back.md) had left it untried.

**The bug.** Whole machines are put back, a second reader uses a slot, and the slot's consumer then names a lost position. That passes if the new history has the same one.

**The idea.** An LSN would be a timestamp plus an offset. At each cold start the offset would rise by the time that the wall clock says has passed, so that the new history's LSNs begin above the lost one's.

**It cannot remove the bug.** The guarantees let wall clocks be anything, so the two stories of KB14 may read the same wall clock, and are then the same bit for bit. That is no contrived case here. A machine that is put back whole may well
start with its image's clock, until it has been set. Nor is a true wall clock enough:

- The lost history's time can be ahead of the wall clock by any amount. Each of its cold starts added at least 10 s, and each forced one an hour, and its own offset rose by clocks that the new history never saw.
- Machines that are resumed with their memory make no cold start at all.

**What it would gain.** With true wall clocks and a generous margin, it would usually take the chance from 1 in 250,000 to nothing. So it is a real way to lower the odds, but gives no promise.

**What it would cost.** The offset can never fall, so one wall clock that is centuries ahead would use up the 64 bits for good, and a bound on the rise brings the overlap back. Every LSN that a slot, a snapshot, a subscription or
`pg_current_wal_lsn()` gives or takes would go through a table of epochs, which must be committed before the first position of an epoch leaves. A fault there would skip commits after an ordinary loss of power, which is far more
common than whole machines that go back under a slot with two readers. None of this was measured.

**The choice.** It stays a limit. [The guarantees](../../../docs/guarantees.md#consumers-of-the-change-feed) now also name the positions that always pass.
