# OA7. Unique generated values that all move by one step are not renewed

**Status:** open.

**Who found it.** An independent test of the operator's tools.

**How it showed.** New zones moved each value of a unique generated day by one. Although the new days were distinct, 90 of 100 rows kept their old ones, and the UPDATE that the log advises got `23505`.

**Cause.** By reading, `regeneration.renew` changes one row at a time, each of which must wait for its neighbour, and it gives up after four passes.

**Test.** `TestUniqueGeneratedValuesThatAllMoveByOneStepAreRenewed` in `sql/session` is expected to fail.
