# The rows that a scan had read ahead were not counted

Status: fixed.

**How it showed.** 100 idle transactions of a role that may only read, with 30 cursors each on rows of 200 KB, took a node
with `--memory 512MiB` to 2.2 GiB. Clients that did not read their results of large rows took it to 1.8 GiB.

**Cause.** A scan holds a page until its reader has had it all, and nothing counted that. A page was also up to a
megabyte from each of 512 ranges, or 4,096 rows of any size through an index.

**Fix.** The page counts as the statement's memory. A gateway keeps only the nearest 4 to 8 MiB of what the ranges
send. Look-ups go 1,024 at first, and then as many as should take 8 MiB.

**Test.** `TestTheRowsThatACursorHasReadAheadAreCounted` in `sql`, and `TestAPageFromManyRangesIsBounded` in `sim`, with
a planted bug.

**Cost.** A scan of a large table can fail with `53200` on a node whose sessions hold all that they may. One of more than
1,024 rows through an index makes one more trip, and one of many small ranges may make several. Not measured.
