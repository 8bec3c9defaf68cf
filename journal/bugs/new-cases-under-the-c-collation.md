# Letters beyond ASCII had cases even under COLLATE "C"

Status: fixed.

**How it showed.** `lower('É' COLLATE "C")` gave `é`, where PostgreSQL leaves `É`. So did `lower` of a column or a domain
that was declared with `COLLATE "C"`, of a `name`, and of any text in a database with `LC_CTYPE 'C'`. The same went for
`upper`, `initcap`, ILIKE and regular expressions.

**Cause.** There was one collation. "C" was accepted as a name for it because the two sort alike, and then forgotten.

**Fix.** The catalog keeps a collation for each column, domain and field, and for each database. The planner derives
that of an expression by PostgreSQL's rules, through subqueries, views and the arguments of routines
(`plan/collation.go`). It binds each function that knows letters to its form for that collation. The two forms are
different functions to the planner, so a query under one never reads an index of the other. A change of a column's
collation builds its indexes again and tests its `CHECK`s. `pg_attribute` shows the collation, so dumps keep it.

An older build may have stored the results of `lower(x COLLATE "C")` in an index, a generated column or a partition key,
or passed rows by a `CHECK`. To heed the clause there would make them disagree with their rows. So a table records
whether its expressions heed collations. An older one begins to at its next change, unless it has an expression that
might then give other results. An older IMMUTABLE function ignores them too, until it is given another body: a first
version of this fix forgot those, and a unique index on one let a duplicate in. Older builds did not record a column's
clause at all, so that cannot be recovered. [The upgrade steps](../../docs/older-builds.md) say what to do about each.

A first fix refused such letters with `0A000`, but only where a query wrote the clause on the argument itself. One
refusal is left, since Go's regular expressions cannot ignore case for ASCII alone inside brackets: `x ~* '[é]'`.

**Test.** `cases_under_c.sql` in `sqltest/testdata`, and the tests in `sql/collation_test.go`.

**Cost.** An older build would misread the new catalog, so the node protocol is 21, the disk format 13 and that of
backups 8. Older folders and backups are still read.
