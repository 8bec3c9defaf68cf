# After `recover`, constraints, sequences and enums did not show what was lost

Status: fixed.

**How it showed.** A foreign key stayed valid over a child whose parent was lost. A sequence whose range went back
repeated values that rows have. A row whose enum label was lost showed a number. Likewise a CHECK or NOT NULL stood over
rows that break it, `count(column)` counted their NULLs, and pruning missed a row that was outside its partition's bounds.

**Cause.** An unsafe recovery takes ranges back to different moments. [The mending of the
catalog](o25-new-table-has-lost-rows.md) covered keys, columns and indexes, but not what the catalog says of the rows.

**Fix.** The mending marks every table, constraint and sequence as doubted. A doubted constraint is NOT VALID, a doubted
table is not pruned and its NOT NULL is not relied on, and `nextval` waits for a doubted sequence. The nodes then work
through them (`sql/doubted.go`). A sequence goes past its columns' values, and leaps over some more, which may be in
lost rows, in text or outside the database. A constraint that holds becomes valid again. A NOT NULL that does not
becomes a CHECK that is NOT VALID, and a lost label gets a name of its own, which can be changed. To fail on such a
label would have kept the operator from reading, dumping and mending the rows.

A fuzzer then lost random stretches of random schema changes in 1,500 runs, and compared the catalog with the rows.
It found four more. A unique index that could not be rebuilt still showed as valid, a deferrable one was rebuilt over
duplicates, and nothing noticed a wrong generated value. And a write through a partitioned table took a row that was
outside its bounds for another partition's, which damaged the indexes of both.

What nothing that survives can tell stays the operator's, and [the manual](../../docs/operations.md) lists it: a lost
REVOKE, an idempotency key without its rows, and a sequence that lost more than its leap and fills no column.

**Test.** Those of `sql/doubted_test.go`, such as `TestAForeignKeyIsNotValidOverOrphansAfterAnUnsafeRecovery`,
`TestASequenceRepeatsNoValueAfterAnUnsafeRecovery` and `TestARowWithALostEnumLabelShowsNoNumber`. Each part of the fix
has one that was seen to fail without it, except that the checks hold their snapshot beyond `version_retention`. The
last of the three used to expect an error, and now expects the name and mends the row.

**Cost.** After a recovery each table is read a few times, draws wait for a scan of their column, and sequences skip up
to 16 million values. The catalog has four new optional fields, which an older binary ignores.
