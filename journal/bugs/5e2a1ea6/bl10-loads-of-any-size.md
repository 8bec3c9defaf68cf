# BL10, BL11, BL14. Some loads and rewrites were limited to one commit

Status: fixed. Found by an independent test of bulk work.

**How it showed.**

- BL10: four COPYs of 110 MB into empty tables all failed with `53200`.
- BL11: CREATE TABLE AS and materialized views of 12,000 rows of 25 kB failed with `54000`.
- BL14: a published table of 240 MB could not be rewritten once its migration had updated a row.

**Cause.** Each COPY read ahead as if it had the node to itself. A statement became a load by its count of rows alone. And the feed could not tell a transaction's own writes from a load's rows.

**Fix.** A node adds up what its running COPYs need. If that is too much, one of over 1 MiB into an empty table becomes a load. A statement also becomes a load by its bytes.
The feed now [sends statements in order](bl2-feed-drops-a-load.md), so the last limit could go.

**Tests.** `TestCopiesIntoEmptyTablesLeaveEachOtherRoom`, `TestAFewWideRowsMayTakeMoreThanTheNodesMemory` and `TestAMigrationTakesAPublishedTableOfAnySizeThatItHasWritten` failed without the fixes.
`TestAPublishedTableOfAnySizeIsRewrittenAfterItsMigrationHasWrittenIt` checks what the feed then sends.

**Wrong first tries.** With `--memory 128MiB`, two of four lone COPYs of 60 MB still failed. They kept their data for a second run, and their first 16 MiB were not counted.
With both mended, six runs of six passed.

**Cost.** COPYs that crowd each other into one empty table may get `40001`, where they would likely have run out of memory.

**The same mistake elsewhere.** An `INSERT ... SELECT` of wide rows in a block, and a new index on a published table, are in the tests.
