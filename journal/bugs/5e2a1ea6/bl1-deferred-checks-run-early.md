# BL1, LD9. A large COPY, or a change of another object, fired deferred checks early

Status: fixed. Found by an independent test of bulk work, and by one of earlier leads.

**How it showed.** A journal that did not balance passed its deferred trigger, and a deferred foreign key gave a false `23503`. It took a COPY of over 1 MiB (BL1),
or REINDEX, DISCARD TEMP, a change of a publication or `place_with` (LD9).

**Cause.** `ddl.Upsets` had a list of harmless statements, and called every check due for any other. The end of a load was such another.

**Fix.** The list now names the statements that alter, truncate or drop a table. A load, REINDEX and `place_with` move keys that a check may hold, so the check now moves with them.

**Tests.** `TestDeferredTriggersWaitThroughLoadsAndChangesOfOtherObjects` failed for 12 of its 13 statements without the fix, and `TestDeferredChecksFollowTheKeysOfTheirTables` failed too.

**Cost.** None. An `INSERT ... SELECT` may now become a load while checks are deferred.

**The same mistake elsewhere.** `ALTER ROLE ... SET`, `ALTER DATABASE ... SET`, `REASSIGN OWNED`, `DROP OWNED` and `CREATE SCHEMA` with contents are in the test.
A build of an index fails if the table has a deferred duplicate in it at that moment.
A cursor `FOR UPDATE` holds keys too. After a large COPY it returned a row that its transaction had deleted, as `TestALockingCursorSkipsARowThatIsDeletedAfterALargeCopy`
showed. Such a COPY now goes row by row.

**TE4, which an independent test of this fix found.** A row with no primary key got a new ID when it moved, so its check still read the old row. After REINDEX of a huge table,
a row that had been mended gave a false `23503`. Such a row now keeps its ID. So a large `CREATE TABLE AS` no longer stores its first rows last either.
`TestADeferredCheckFollowsARowThatHasNoPrimaryKey` and `TestRowsWithNoPrimaryKeyKeepTheirOrderThroughLoads` failed without that.
