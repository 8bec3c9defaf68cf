# DA5, K11. `recover` aborted a commit that a third range showed

**Status:** fixed where the anchor's row version is still there. One case is open.

**Who found it.** An independent test of the losses that the manual filed as limits.

**How it showed.** A payment read a rate, debited one table and credited another. Two replicas of the debit crashed with its prepare record, and returned after the other three were lost.
After `recover` the credit was there, and the debit was not.

**Cause.** The anchor was the attempt's lowest key, even if that was only read. Its range had dropped the outcome and had no row to show, so its refusal passed for an abort.
Only the anchor's record lists the participants, so nobody asked the third range.

**Fix.** `anchorOf` picks the key whose version is likely to be kept for longest: an inserted row, a loaded one, a changed one, and only then a deletion or a read. No message changes, since a
prepare has always named its anchor. The survivors' warnings now give each recovered range's keys, and the LSN up to which it is complete.

**What is open.** If the anchor's version has been overwritten and collected, a third range may still have one. That needs a transaction that inserted nothing, or whose first new row was later changed,
and a `recover` that comes over `version_retention` after that.

| Option | Why it was not taken |
| --- | --- |
| List the participants in every record | Each commit would send and store its keys once for each range. |
| Search every range for a version of the attempt | Versions are in order of key, and a block of accounts has versions of every age. So each search reads most of the database, and every attempt that really was aborted needs a whole one, while its record blocks its rows. |
| Keep outcomes or versions while any replica is away | They would grow without bound during a region's absence. |

None of those was built. If the attempt wrote only to the recovered range, and read from another, no fix exists: the disks are the same whether that other range refused it or not.

**Tests.** `TestAnOverrideKeepsACommitThatAnotherRangesRowsShow/after_a_read_of_a_lower_key` fails without the fix. `TestAnOverrideKeepsACommitThatOnlyAThirdRangesRowShows` is expected to fail.

**Cost.** One pass over a commit's items.
