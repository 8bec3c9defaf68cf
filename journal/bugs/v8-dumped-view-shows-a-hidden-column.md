# V8: after a dump and a load, a view showed a column that it had hidden

Status: fixed.

**How it showed.** A view had `ROW(j.*)` of a join with two columns called `id`. A column was added to one table. The view
did not show it, but its dump did. So did the dump of a join's whole row, and of `*` over USING beside a third column of
that name. With an alias list such as `(t JOIN u) j(x, y, z)`, an added or dropped column moved the names to other
columns. A view over `public.t` and `archive.t`, with no aliases, was dumped as text that did not load.

**Cause.** A definition hides new columns by spelling out stars, and no name can pick one of two columns that are called
the same. Nor could it tell two tables apart once it had dropped their schemas.

**Fix.** The planner reports the relations whose columns a query takes by their number. If such a table has gained or lost
a column, the definition has a subquery in its place, with just the old columns: `(SELECT id, name FROM person) person`.
A table that only its schema tells from another relation gets a new alias, and the planner points each reference at it.
A policy's own table cannot have an alias, so it keeps its schema. A window that nothing uses is left out, since its names
are never bound.

**Wrong guesses.** The plan was to give the join's columns new names, as PostgreSQL does. But those names are the keys of
`to_json(j)`, and nothing can name the columns of a whole row. PostgreSQL's own definitions of two of the test's views do
not load. Refusing the ADD COLUMN would have left the views that are stored already.

**Test.** `row_of_a_join_made_again.sql` and `views_of_like_names.sql` in `sqltest/testdata`. Also, 781 random views of
joins were dumped after random changes. Each gave the same rows here and in PostgreSQL.

**Cost.** A view that is loaded from such a definition reads a subquery, so it cannot be written through.
