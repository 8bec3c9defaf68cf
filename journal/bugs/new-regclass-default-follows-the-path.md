# A `regclass` literal in a default or a view followed the search path of whoever used it

Status: fixed.

**How it showed.** With `source regclass DEFAULT 'a'`, a session whose path found another table called `a` stored that
one. With an empty path, as in a dump, the statement failed with `42P01`. Mending K15 showed it.

**Cause.** The literal was kept as the table's own schema would spell it, but is read when the statement runs.

**Fix.** It is kept with its schema. The catalog still shows it as the asking session would write it. A definition that
was stored earlier gets the schema when it is made again.

**Test.** `names_in_literals.sql` in `sql/sqltest`.

**Cost.** None.
