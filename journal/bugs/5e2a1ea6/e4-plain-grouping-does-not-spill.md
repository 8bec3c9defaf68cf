# E4. A GROUP BY of plain columns does not spill

Status: fixed. An independent test of queries found it.

**How it showed.** On a node of 384 MiB, a DELETE that grouped 500,000 rows of 400 bytes with `sum(amount)` failed with
`53200`. So did such a query over 120 ranges. With `sum(amount + 0)` it passed.

**Cause** (read). `Aggregate.addInput` sets `mayFill` only if the ranges do not count the groups.

**Fix.** Every grouping may fill its table. What a range has counted for a group that has no room there is set aside as a row is, and merged after the sort.

**Test.** `TestAGroupingOfPlainColumnsSpills` in `sql`, which gets `53200` without the fix.

**Cost.** None that we know of.
