# A small TRUNCATE passes FOR KEY SHARE

Status: fixed. It was noticed during [the fix of TS4](ts4-lost-row-lock-is-not-reported.md).

**Steps.** A takes a row `FOR KEY SHARE`. B truncates the table, which does not wait, and inserts that key again. A has written nothing, and commits with no error.
In PostgreSQL B waits. The history is serializable, with A first. If the key stays away, A gets `40001`.

**Cause.** `deleteAll` in `sql/ddl/table.go` deletes the rows without the locks of their keys. So A's lock has been kept, and its row is there.

**Fix.** A small TRUNCATE takes the locks of its rows' keys, as a DELETE does. It waits for a sharer for 1.5 s, as it does for any other row lock,
and the sharer then gets `40001`. [The journal](../../retained-locks.md) says why it does not wait longer.

**Test.** `TestATruncateWaitsForASharerOfAKey` and `TestAHolderIsToldOfASchemaChangeThatHasPassedIt` in `server/node`.
