# A loop's query went on after the COMMIT in its body

Status: fixed.

**How it showed.** In a procedure, the functions that a FOR loop's query calls ran in the later transactions of the
loop. PostgreSQL finishes the query at the first COMMIT, so an error there undoes everything. A COMMIT also moved
`statement_timestamp`, and RETURN NEXT of a NULL row gave no row of NULLs.

**Cause.** The loop computed each row's select list when it came to that row.

**Fix.** The first COMMIT computes the rest.

**Test.** `loops_and_commits.sql` in `sqltest/testdata`.

**Cost.** None.
