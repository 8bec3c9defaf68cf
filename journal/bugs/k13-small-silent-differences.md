# K13. Small silent differences in cursors and routines

Status: fixed.

**How it showed.** A cursor drew from a sequence when it was declared. A cursor FOR UPDATE returned a row that had since
been updated to the same values. READ ONLY outlived a block with EXCEPTION. A function's SET clause undid a plain SET in
its body. (REFRESH is S19, and the time in MSK has a file of its own.)

**Cause.** A cursor with a volatile call ran to its end at once. Changed rows were found by comparing their bytes. A
block that ended well restored nothing, and a function restored too much.

**Fix.** A cursor computes what has an effect in its select list as it is fetched. It asks the transaction whether a row
has been written. A block restores READ ONLY, and a function keeps what a plain SET has changed.

**Test.** `enough_rows.sql`, `own_writes.sql` and `block_ends.sql` in `sqltest/testdata`.

**Cost.** None.
