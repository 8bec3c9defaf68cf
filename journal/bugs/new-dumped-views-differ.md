# A dump gave some views another definition, after their table had changed

Status: partly fixed.

**How it showed.** Random views were dumped after random changes of their tables, and loaded into PostgreSQL 15. A view
with `ROW(t.*)`, `VALUES (t.*)` or `(t).*` took in the columns that had been added since. One that said `public.t.c` did
not load, once `t` or a column had been renamed. The views themselves gave the right rows, and `regionfast backup` keeps
them as they are. But a body with BEGIN ATOMIC that used the whole row of a join took in new columns at once.

**Cause.** A view is kept as text. Its definition spelled out only the `*` of a select list. And it gives a changed table
an alias, which a name with a schema does not find.

**Fix.** Those stars are spelled out too. A column's name loses its schema, if nothing else in the query has its table's
name. A table keeps its schema if a query of WITH has its name, which `pg_get_viewdef` used to read in its place. Adding a
column under such a body is refused with `0A000`.

What is left needs new names for tables and for a join's columns, and those can be the names of a subquery's columns too.
It was not tried.

**Test.** `views_made_again.sql` in `sqltest/testdata`. `known/views_of_like_names.sql` and
`known/row_of_a_join_made_again.sql` show what is left.

**Cost.** None.

**Known issue.** `pg_dump` may write a view that does not load, if the view has two tables of one name and gives them no
aliases. A view that uses the whole row of a join with an alias is dumped with the columns that were added since. Give
tables aliases and name their columns, or use `regionfast backup`.
