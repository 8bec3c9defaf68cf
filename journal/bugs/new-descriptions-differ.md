# What the catalog and pg_typeof say of a definition may differ from PostgreSQL's

Status: open.

**How it showed.** Each line of "Where we differ" in docs/sql.md was read against PostgreSQL's manual. What stays is
left open by it (the order of rows and of evaluation, gaps in sequences, two writes of one row in one WITH), or fails
loudly, or only makes somebody wait, but for these: the text of definitions, the parts of the catalog that are listed as
lacking, the type of a whole row or of a variable with a domain, and a variance's last digit.

**Cause.** Definitions are kept as they were written, and a table's row is a record.

**Fix.** Mended on the way: the order of the triggers for each statement of a MERGE or an upsert, `pg_typeof` of a
literal, and comments on indexes under LIKE. The rest would need PostgreSQL's own printing of every expression, and was
not tried: no stored row depends on it.

**Test.** `sqltest/testdata/known/descriptions.sql`.

**Cost.** None.

**Known issue.** The catalog spells definitions as they were written, lacks some of PostgreSQL's internals, and calls a
whole row's type `record`. docs/sql.md lists the differences.
