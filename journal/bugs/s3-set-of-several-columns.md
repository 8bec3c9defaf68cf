# S3. A statement of 680 bytes killed a node

Status: fixed.

**How it showed.** `WITH a AS (UPDATE t SET (a,b,c,d) = (`, nested 14 times, took all the memory while it was parsed. It
needed no privilege and no table.

**Cause.** The parser writes the source of such a SET out once for each column, so the tree grew fourfold at each level.
The estimate of its memory counted each token once.

**Fix.** A scan before the parser multiplies each source by its number of columns. The product is counted against the
node's memory (`53200`), and refused above 512 MiB (`54000`).

**Test.** `TestTheCopiesOfASourceForSeveralColumnsAreCounted` in `sql/parse`.

**Cost.** A new text that has both `SET` and `) =` is scanned a few more times.
