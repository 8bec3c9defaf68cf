# A dump gave some views another definition, after their table had changed

Status: fixed.

**How it showed.** Random views were dumped after random changes of their tables, and loaded into PostgreSQL 15. A view
with `ROW(t.*)`, `VALUES (t.*)` or `(t).*` took in the columns that had been added since. One that said `public.t.c` did
not load, once `t` or a column had been renamed. The views themselves gave the right rows, and `regionfast backup` keeps
them as they are. But a body with BEGIN ATOMIC that used the whole row of a join took in new columns at once.

**Cause.** A view is kept as text. Its definition spelled out only the `*` of a select list. And it gives a changed table
an alias, which a name with a schema does not find.

**Fix.** Those stars are spelled out too, and a column's name loses its schema. A table keeps its schema if a query of
WITH has its name, which `pg_get_viewdef` used to read in its place. Adding a column under such a body is refused with
`0A000`.

That left the rows of joins, and tables that only their schemas tell apart. [V8](v8-dumped-view-shows-a-hidden-column.md)
mended both.

**Test.** `views_made_again.sql` in `sqltest/testdata`.

**Cost.** None.
