# TI2. A schema change fails a report that has yet to read the table

Status: fixed. An independent test of the fix of [E7](e7-schema-changes-fail-reports.md) found it, on one node with no fault. 5e2a1ea6 has it too.

**How it showed.** A report under a plain `BEGIN` read a quiet table. A table of 20,000 accounts got an index, a comment or a column, and then a payment.
The report's first sum of the accounts got `40001`, in 15 tries of 15. It passed under `BEGIN READ ONLY`, with no payment, or with 3,000 accounts.
With two seconds between the change and the payment, it failed in three tries of six.

**Cause.** This is from reading, and has not been traced. `stayOrAdopt` takes the new catalog if the reads of earlier statements hold.
The snapshot moves only later, when the running scan has read a page at the old one, and that page does not hold.

**Test.** `TestAReportOutlastsAChangeOfATableThatItHasYetToRead` in `server/node` fails without the fix.

**Fix.** The snapshot now follows the catalog before the statement reads. That alone did not help: the reads of the run that
had been given up were still checked. A statement that is planned again now leaves no reads.
