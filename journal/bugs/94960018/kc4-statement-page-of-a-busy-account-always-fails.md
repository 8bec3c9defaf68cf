# KC4: the statement page of a busy account always got 40001

**Who found it.** An independent test of the fixes. The bug came with [the fix of SA6](sa6-deleted-member-reads-after-a-plain-begin.md), and was in no release.

**How it showed.** After a plain `BEGIN`, a client read its balance, and then its entries, whose policy looks up the account's owner. Payments changed the balance about 45 times a second. The second statement got `40001` in 50 of 50 tries, and so did a view that joins the accounts.

**Cause.** The read of the balance kept the snapshot from moving. The look-up was then confirmed by asking whether its rows had been written, in any column.

**Fix.** That question is still asked first. If a row has been written, the gateway reads what the transaction has read of the table again, at the snapshot and at the present. Both must have the same keys, and the same values in the columns that the guarded plans use (`plan.ColumnsUsed`). A new kind of check at the leaseholder would spare trips, but would need a new message, and was not built.

Whole rows still count wherever the columns are in doubt: in a plan that writes or locks, in a search of an inverted index, in a view whose routine lends the rights, and if a used column was added with a default. They also count in secondary indexes, and past 10,000 rows or 64 ranges in a span.

**Cost.** Nothing if the looked-up rows are unchanged. Otherwise a statement that used to fail takes up to four more trips for each table, and one for each index that it has read.

**Tests.** `TestALookUpIsConfirmedByTheColumnsThatItUses`. `TestAGuardFailsNoReportForWhatItDoesNotRelyOn` again demands that a plain join succeeds under READ COMMITTED.

**What is left.** Columns are counted for each table, so a guarded statement that itself selects the changed balance still gets `40001`. Every table of a view that joins is a look-up, so a new entry among those that the view reads gives `40001` too.
