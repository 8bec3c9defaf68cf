# Renaming an enum's label left an index on its text stale

Status: fixed.

**How it showed.** With an index on `(state::text)`, `ALTER TYPE ... RENAME VALUE 'a' TO 'b'` was followed by
`WHERE state::text = 'b'` finding nothing, and `= 'a'` finding rows. A generated column kept the old label too.

**Cause.** PostgreSQL refuses such definitions, since that cast is only stable. We accept them, and the rename did not
look for them.

**Fix.** The rename fails with `0A000` while an index, a generated column or a partition key takes the enum to or from
text. The definitions are still accepted, so that a database which has one can be restored. An index that has gone stale
is mended by REINDEX.

**Test.** `labels_as_text.sql` in `sqltest/testdata`.

**Cost.** None.
