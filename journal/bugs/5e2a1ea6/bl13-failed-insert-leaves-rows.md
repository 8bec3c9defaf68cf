# BL13. The rows of a large INSERT showed before its commit, and outlasted its rollback

Status: fixed. Found by an independent test of bulk work.

**How it showed.** Another session placed a table with the target of a running `INSERT ... SELECT`. About 49,000 rows then showed at once, and stayed
after the ROLLBACK, with no index entries.

**Cause.** The statement chose a load under a catalog in which its table was in no group. It then took the catalog's lock, and laid the load out under the newer catalog.
The sink only swaps prefixes, and in a group the prefix stays. So it wrote into the live table.

**Fix.** `beginLoadOf` goes by the catalog under which the load was chosen. If the table has joined a group by the load's end, it is rewritten into that.
At the bottom, every chunk's transaction compares its keys with the load's note, and fails unless the note names them all.

**Tests.** `TestALargeInsertStaysHiddenWhenAnotherTableJoinsItsOwn` failed without the fix. `TestALoadIsRefusedKeysThatAreNotItsOwn` is for the check.
The former at first failed by chance, in 57 checks of 300 runs, as it counted a group's keys before the undone rows had been deleted. It now waits for that.

**Cost.** A load that another table joins is written twice.

**The same mistake elsewhere.** A COPY took its table out of the new group without a word. A COPY whose group lost its other member never deleted the old rows,
which `TestALoadWhoseGroupDissolvesDeletesTheOldRows` showed. Both are mended.

**What is left.** An `INSERT ... SELECT` into a member of a group is still limited to one commit. The manual now says so.
