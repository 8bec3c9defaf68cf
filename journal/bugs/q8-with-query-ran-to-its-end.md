# Q8. A WITH query that was not inlined ran to its end

Status: fixed.

**How it showed.** `WITH p AS (SELECT pay(id) FROM due) SELECT * FROM p LIMIT 1` paid all the rows. A recursive query
that relied on its reader's LIMIT never ended.

**Cause.** The first reader filled the whole buffer.

**Fix.** A WITH query runs as a coroutine, as far as its furthest reader has come. One that has no effect and is not
recursive still runs at once if it locks, is correlated, or is in a statement that calls routines. `row_number() OVER
()` no longer waits for the end of its input.

**Test.** `sqltest/testdata/enough_rows.sql`.

**Cost.** A switch of coroutines for each row of such a query. Its look-ups are not batched with those of other outer
rows.
