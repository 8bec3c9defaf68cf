# Ids do not commit in order under a row's lock, unless the row is both read and written

Status: open.

**How it showed.** Whole transactions ran `SELECT ... FOR UPDATE` on one row, and then inserted an event with a serial id.
In PostgreSQL the lock makes those ids commit in order. Here a reader that polled for higher ids missed 87 of 214 events.
After `UPDATE ... SET v = v + 1` in place of the lock it missed 68 of 170. Every history was serializable.

**Cause.** A speculative run takes no lock, and its commit checks only that nobody else has one at that moment. So two
runs may draw in one order and commit in the other. An UPDATE that commutes takes no exclusive lock at all.

**Fix.** [Relying on versions](new-ids-fall-when-a-balance-comes-back.md) mended this for a row that is read and then
written, and for an advisory lock. A mere lock leaves no version to rely on. To write the row again as it is would send
the change feed an update that nobody made, and to take real locks would slow a hot account to 25 postings a second.
Neither was built. Left to try: have a run that draws also write a key that stands for each such lock, outside the table,
as an advisory lock does. For an UPDATE that commutes there is no order to keep, unless it ceases to commute.

**Test.** `TestARunThatHasDrawnDoesNotOutlastAnotherLockerOfItsRow` in `sim`, expected to fail.

**Cost.** None.

**Known issue.** If transactions that are sent whole only lock a row `FOR UPDATE`, or only add to it, the serial ids that
they then draw may commit out of order, and a reader that polls for higher ids can miss rows. Take
`pg_advisory_xact_lock` first, or use the change feed.
