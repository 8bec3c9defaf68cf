# Q21. A schema before `pg_catalog` in the search path did not come first

Status: fixed.

**How it showed.** With `search_path = app, pg_catalog`, the built-in `round` or `now` was called, and not the one in
`app`. Types had the same fault.

**Cause.** A built-in won every tie, wherever the path put `pg_catalog`.

**Fix.** A function or a type in a schema that the path names before `pg_catalog` hides the built-in one. A stored
definition spells such a function with its schema.

**Test.** `path_before_catalog.sql` in `sql/sqltest`.

**Cost.** None.
