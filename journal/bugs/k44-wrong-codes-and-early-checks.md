# K44. Deferred constraints came due at any schema change, and some forms have the wrong code

Status: partly fixed.

**How it showed.** A transaction that PostgreSQL commits failed with `23503` after `CREATE TEMP TABLE`. Ten other forms
failed with another code than `0A000`, and 98 statements of PostgreSQL's regression suite that it refuses were accepted.

**Cause.** Deferred checks held compiled definitions, so all were made before any change. The other forms each have a
cause of their own.

**Fix.** A deferred check waits unless the statement may change the table that was written, where PostgreSQL mostly
fails with `55006`. Its foreign key is compiled again after each change. A foreign key to a primary key from LIKE works,
and ON CONFLICT finds an index with `IS NOT NULL` from a comparison, or else fails with `0A000`. The other eight forms,
and the statements that are accepted, were not tried for lack of value: each is rare, and either fails loudly or is no
valid SQL.

**Test.** `deferred_past_changes.sql` and `small_siblings.sql` in `sqltest/testdata`; `known/k44_other_codes.sql` shows
what is left.

**Cost.** None.

**Known issue.** Eight rare forms that PostgreSQL accepts fail with another code than `0A000`, and some that it refuses
are accepted. docs/sql.md lists them.
