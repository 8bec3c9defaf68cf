# A large transaction gets 40001 for a write to another table of a group

Status: open.

**How it showed.** A report looked up 200,000 keys in `accounts` and wrote a total. An insert into `entries`, which it
never used but which is in the group of `accounts`, failed its commit. After 2,000 look-ups it did not. This is what is
left of M15.

**Cause.** `condense` in `kv/txn/memory.go` turns look-ups into a span that names no member of the group, so the span
covers the rows of all its tables.

**Fix.** None tried. The span should keep the member of its keys, as that of a scan does.

**Test.** `TestManyLookUpsDoNotConflictWithAnotherTableOfTheGroup` in `server/node`, expected to fail.

**Cost.** None.

**Known issue.** A transaction that looks up over about 100,000 rows of a table in a group, and also writes, can get
`40001` for a write to another table of that group.
