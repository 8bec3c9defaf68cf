# A query of many wide rows through an index is refused

**Who found it.** A run of statements on wide rows, made for [the list of buffers](../../buffers-and-their-bounds.md).

**How it showed.** Reading 690 rows of 1 MiB through a secondary index got `53200` on a node with `--memory 384MiB`, which grew to 889 MiB. A scan of the same rows by their primary key took 390 MiB, and succeeded.

**Cause.** A scan looks up `firstLookUps` rows, which is 1,024, before it knows how wide they are. The rows are counted as they arrive, so the node is safe.

**It is open.** A smaller first batch would cost queries of narrow rows another trip. The statistics are not collected before a table's first query. The likely cure is a look-up that may stop short at a size, as a scan's page does.

**Test.** `TestWideRowsAreLookedUpAFewAtATime`, which is expected to fail.
