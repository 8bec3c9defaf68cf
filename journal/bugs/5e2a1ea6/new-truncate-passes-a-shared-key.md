# A small TRUNCATE passes FOR KEY SHARE

Status: open. It was noticed during [the fix of TS4](ts4-lost-row-lock-is-not-reported.md).

**Steps.** A takes a row `FOR KEY SHARE`. B truncates the table, which does not wait, and inserts that key again. A has written nothing, and commits with no error.
In PostgreSQL B waits. The history is serializable, with A first. If the key stays away, A gets `40001`.

**Cause.** `deleteAll` in `sql/ddl/table.go` deletes the rows without the locks of their keys. So A's lock has been kept, and its row is there.

**Options** (read, and none built). To wait for those locks would hold up every other schema change for as long as A is idle. To move to new keys instead would lose the table's splits and homes.

**Test.** `TestASharerOfAKeyIsToldOfATruncateThatPutsItBack` in `server/node` is expected to fail.
