# Some thousands of additions to one row made a transaction too large

Status: fixed.

**How it showed.** A trigger kept a sum and a count in three rows. An INSERT of 10,000 narrow rows then failed with `54000`, as it did in 85308f66.

**Cause.** Each addition brings its tests, such as the limits of `bigint`. The combined change kept those of all the earlier ones, and the undo log
keeps each combined change. So the transaction grew by the square of their number.

**Fix.** Beyond eight, `Delta.Then` leaves out those of the earlier tests that others imply. The new change's tests still come last and whole,
since a refusal keeps only the tests before the one that failed.

We did not lock the row after some number of additions, which is simpler. A batch of transfers would then have held a hot account.

**Test.** `TestManyChangesOfOneRowKeepFewTestsAndTheSameMeaning` in `kv/row`.

**Cost.** None for a transfer. Tests that a column differs from ever new values imply nothing, and still pile up.
