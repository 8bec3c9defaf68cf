# A table that was just filled counted as at rest, and asking took 0.75 s

Status: fixed.

**How it showed.** T10 and T17 [failed in their set-up](../check-of-6634b882.md): neither saw its change under way.

**Cause.** There were two.

- The test for a table [at rest](../parallel-loads.md) left out all writes of its last schema change. That is meant for a rewrite, which only moves rows. It also hid the rows of `CREATE TABLE ...; INSERT ...` in one transaction.
- The test asks the ranges for their changes up to the present. Just after a commit, a lone node took 0.75 s to vouch for those. A stack showed the wait; that it is for the commit's records to be settled is our reading of the code.

**Fix.** Those writes are left out only if the table has got new keys since it was made. And the test first reads 16 rows, which mostly shows a fresh write at once.

**Not chosen.** Keeping the single commit for large tables would give every small table the steps, even one that has rested for a day.

**Test.** `TestWhichTablesAreAtRest`. Three tests of work ahead had relied on the first cause, and now let their tables rest.

**Cost.** Each such statement makes one more small read of each table. For ten seconds after a table is made with its rows, an index on it takes the steps.

**Attacks afterwards.** Five changes of a partitioned table met 13 other statements or commits, at each step. On five real nodes, 112 indexes and constraints met 56 writers and 10 kills or pauses.
No index or constraint was wrong. Five of the 65 pairs stopped early at what we judged faults of the check: four followed a column's name after a rename, and one demanded one of two true errors.
`TestWorkAheadOnPartitionsIsRightWhateverHappensAtAnyStep` keeps six pairs.
