# E4. A GROUP BY of plain columns does not spill

Status: open. An independent test of queries found it.

**How it showed.** On a node of 384 MiB, a DELETE that grouped 500,000 rows of 400 bytes with `sum(amount)` failed with
`53200`. So did such a query over 120 ranges. With `sum(amount + 0)` it passed.

**Cause** (read). `Aggregate.addInput` sets `mayFill` only if the ranges do not count the groups.

**Test.** `TestAGroupingOfPlainColumnsSpills` in `sql` is expected to fail.
