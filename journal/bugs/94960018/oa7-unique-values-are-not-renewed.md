# OA7. Unique generated values that all move by one step are not renewed

**Status:** fixed, but for values that move in a circle.

**Who found it.** An independent test of the operator's tools.

**How it showed.** New zones moved each value of a unique generated day by one. Although the new days were distinct, 90 of 100 rows kept their old ones, and the UPDATE that the log advises got `23505`.

**Cause.** `regeneration.renew` changes one row at a time, each of which must wait for its neighbour, and it gives up after four passes.

**Fix.** After a pass in which a unique index has refused rows, `followChains` passes through that index downwards, and then upwards. In one of the two, each row comes just after the neighbour that frees its key.
To mark the index stale and rebuild it would have handled circles too, but not a primary key, and true duplicates would then have stopped the table's writes.

**Cost.** A table with true duplicates is read up to twice more for each such index, in each round.

**What is open.** Rows that each want the next one's value, round a circle, keep their old values, and the log says so.

**Tests.** `TestUniqueGeneratedValuesThatAllMoveByOneStepAreRenewed` in `sql/session` has both directions, for a unique index and a primary key. `TestUniqueGeneratedValuesThatMoveInACircleAreRenewed` is expected to fail.
