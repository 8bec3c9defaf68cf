# A large transaction got 40001 for a write to another table of a group

Status: fixed.

**How it showed.** A report looked up 200,000 keys in `accounts` and wrote a total. An insert into `entries`, which it
never used but which is in the group of `accounts`, failed its commit. This was what was left of M15.

**Cause.** `condense` in `kv/txn/memory.go` turned look-ups into a span that named no member of the group, so the span
covered the rows of all its tables.

**Fix.** A look-up says which member its key belongs to, and the span keeps that, as that of a scan does.

**Test.** `TestManyLookUpsDoNotConflictWithAnotherTableOfTheGroup` in `server/node`.

**Cost.** None.
