# A large COPY failed a running backup

Status: fixed.

**How it showed.** Beside a stream of large COPYs and ADD PRIMARY KEYs no backup finished, even with no fault. The error said that a
table was rewritten.

**Cause.** A load gives its table new keys, and a backup failed for any table that had lost its old ones, in case they were discarded.

**Fix.** Nothing is discarded under a backup's hold. The hold now records since when it has lasted without a break, and a table
that was loaded after that is let pass. A DROP, a TRUNCATE and the rewrite of a small table could be spared in the same way, and are not yet.

**Test.** `TestALargeCopyDoesNotFailARunningBackup` and `TestALateRenewalBreaksAHold`.

**Cost.** A read in each renewal of the hold.
