# Defaults and atomic bodies could change their meaning

Status: fixed.

**How it showed.** After `ALTER COLUMN ... TYPE text`, the default `'007'` of an integer gave `007` and not `7`.
`'2020-01-01'::timestamptz` in a body with RETURN was read in each caller's zone. `UPDATE view SET c = DEFAULT` took the
table's default, where PostgreSQL takes the view's. `DROP FUNCTION ... CASCADE` failed with `2BP01` if a default, a
CHECK, an index or a trigger's WHEN used the function. A generated name of a constraint could differ from PostgreSQL's,
which migrations rely on.

**Cause.** Those definitions are kept as text, in which a quoted literal has no type or zone of its own. The rest were
oversights.

**Fix.** A quoted default gets a cast when its column changes type, and a body's literals are spelled out when it is
made. CASCADE drops those parts. Generated names are unique in their schema, and a repeated key of CREATE TABLE is left
out.

**Test.** `kept_meanings.sql` in `sqltest/testdata`.

**Cost.** A body that was made before this fix keeps its text until it is replaced.
