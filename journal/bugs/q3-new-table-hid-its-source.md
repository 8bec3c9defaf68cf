# Q3. CREATE TABLE AS copied no row if the new table had its source's name

Status: fixed.

**How it showed.** `CREATE TEMP TABLE accounts AS SELECT * FROM accounts` made an empty table, and `(LIKE accounts)` one
with no columns.

**Cause.** The names were looked up after the new table had been put in the catalog, where it came first in the search
path.

**Fix.** The query, the table of LIKE, the parent of a partition and the types of columns are resolved in the catalog as
it was before.

A literal such as `'accounts'::regclass` in the query is resolved then too.

**Test.** `sqltest/testdata/new_table_names.sql`.

**Cost.** None.
