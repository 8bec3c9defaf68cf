# MA1: a loop over a large table did not spill

**Who found it.** A later check of the fix that made cursors spill.

**How it showed.** `FOR e IN SELECT * FROM entries LOOP` over 1,500,000 rows failed with `53200`.

**Cause.** A loop's query runs to its end before the body does, so that it does not see the body's writes. Its rows were kept in a slice. So were those of a cursor that a routine opens, of one that calls a volatile function, and of a procedure's loop at its first COMMIT.

**Fix.** All of those now keep their rows in an `exec.RowQueue`, which spills beyond 1 MiB.

**A mistake on the way.** The first version wrote all its blocks before it forgot any row. A full disk halfway would then have given a loop some rows twice, before its error. Rows now leave memory a block at a time.

**Cost.** A loop or such a cursor of over 1 MiB writes its rows to the disk, and can get `53100`.

**What still stays in memory.** The result of a set-returning routine, and a cursor that locks rows. Both are counted, and fail with `53200`.

**Tests.** `TestWhateverReadsAheadOfItsReaderSpills` and `TestALoopThatRunsOutOfRoomSeesNoRowTwice`.
