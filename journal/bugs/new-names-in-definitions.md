# Renames and drops changed or broke definitions that did not name their tables

Status: fixed.

**How it showed.** Renaming a function or a type changed the keys of a view's JSON, where a column was named after it. A
new column with its table's name took over a CHECK on the whole row. Renaming a column called `new` broke a trigger's
WHEN. A default was left broken when its sequence went with a column, or its function with a session.

**Cause.** Definitions are kept as text, and these changes were not followed.

**Fix.** Such a column is given its old name as an alias, and the column that would hide the row is refused with `0A000`.
Those drops look for what depends on them, as DROP does.

**Test.** `names_in_definitions.sql` in `sqltest/testdata`.

**Cost.** None.
