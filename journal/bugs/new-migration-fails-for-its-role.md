# A migration with no rival failed with 40001 at its first statement

Status: fixed.

**How it showed.** In a new cluster, `BEGIN; ALTER TABLE ...` through one node failed with `40001` just after another
node had made and loaded the table. That happened in two of six new clusters. The second of two migrations that began
together in a new cluster always failed, and so did one that waited behind a change of its own role.

**Cause.** A statement looks its role up before it takes the turn to change the catalog. If the catalog that came with
the turn had another version of that role, the transaction failed, so that no statement would run on old privileges. A
cluster's first schema change writes every role, and the node had yet to load it.

**Fix.** Such a statement starts again with the turn in hand, and checks its privileges afresh. Inside a routine it still
cannot, and fails with `40001`.

**Test.** `TestAMigrationThatHasWaitedForItsTurnLooksAtItsRoleAgain` in `server/node`.

**Cost.** None.
