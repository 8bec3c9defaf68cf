# Changing the type of a key that others refer to stopped a PostgreSQL subscriber for good

Status: fixed.

**How it showed.** A migration changed a parent's key and its child's column from integer to uuid. The subscriber failed
at every retry with "cannot truncate a table referenced in a foreign key constraint".

**Cause.** Since [O7](o7-rewrite-sends-wrong-deletes.md), such a table is truncated and sent anew, but alone.

**Fix.** The published tables whose foreign keys lead to it are truncated in the same message, and sent anew too. Their
rows are sent as they are read, so they need not fit in memory.

**Test.** `TestATableIsSentAnewTogetherWithThoseThatReferToIt` in `server/node`.

**Cost.** Such a migration sends all the rows of those tables.
