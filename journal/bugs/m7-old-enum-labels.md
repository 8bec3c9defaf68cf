# M7. EXECUTE, variables and held cursors kept an enum's old labels

Status: fixed.

**How it showed.** After two renames, `EXECUTE` stored `'basic'` as `free`. A variable showed a label that was added
after its declaration as `8589934592`.

**Cause.** A type holds a copy of its labels, and these kept the type that they began with.

**Fix.** Each renews its types from the present catalog, through arrays and rows too. A row type whose columns have
changed is left as it was, since the values have the old layout.

**Test.** `changed_enum_labels.sql` in `sql/sqltest`.

**Cost.** None.
