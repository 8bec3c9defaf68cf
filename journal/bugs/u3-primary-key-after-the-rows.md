# U3. `pg_restore` ran out of memory at ADD PRIMARY KEY

Status: fixed.

**How it showed.** A dump adds its keys after its rows. On a million rows with two other indexes, ADD PRIMARY KEY took the node to 5 GB, and
then failed with `53200`.

**Cause.** Rows are stored by their primary key, so the statement rewrites the table. It did that in one transaction, whose writes are all in memory
until the commit. COPY, every other rewrite, and an index on a table that the same transaction had written were the same.

**Fix.** Such work fills a space that no catalog has, in many small commits: see [bulk loads](../bulk-loads.md).

**Tests.** `load_test.go` in `sql` and in `server/node`. The first plays random scripts on two nodes, of which one takes a few dozen rows for a
large table, and compares every answer.

**Found by that test.** A table that was created, written and then loaded in one transaction left its first rows behind. The reservation had moved the
committed count of spaces past it, so the commit did not see it as garbage.

**Cost.** About a second more for a rewrite of just over 10,000 rows, across regions.
