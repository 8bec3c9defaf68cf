# A node that had noticed a stop of its clock still read by its old leases

Status: fixed. It is a part of [Y10](y10-paused-machine-gave-stale-reads.md).

**How it showed.** A node stood still with its clock for 4 s, while another acknowledged a write. A transaction took its
snapshot as the node woke. The node noticed the stop, and logged that it had stopped serving. Half a second later the transaction
read the row, and missed the write. That happened with a read lease, and with the node's own lease of the range.

**Cause.** A node that notices has no time, which holds up only new transactions. Both kinds of lease were compared with the
read's timestamp alone, and that was from before the notice.

**Fix.** A transaction uses no read lease once the node doubts the moment at which it began. A leaseholder marks its replies
as overtaken while it has no time, and when its own present is near or beyond the end of its lease. Either way the transaction
then checks its clock, and moves its snapshot up.

**Test.** `TestANodeThatHasNoticedAStopUsesNoOldReadLease` and `TestANodeThatHasNoticedAStopUsesNoOldLease` in `sim`, with
three planted bugs.

**Cost.** A leaseholder reads the clock once for each read or lock.

**What is left.** What such a transaction has read, or been given a voucher for, before the notice stands. So does its view of the
catalog. The three expected failures of Y10 all come before any notice is possible, and need
[a longer wait in every commit](../stopped-clocks-by-margins.md#what-cannot-be-done).

**Not chosen.** Starting every doubted transaction again would be simpler. But a node also doubts its clock in an overload, and
long reports would then fail with `40001` for rows that nobody had written in the doubted moment.
