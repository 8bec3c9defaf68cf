# TK5. The feed sent a bare OID for an object that its transaction went on to drop

**Found by** an independent test of the fix of [TF2](tf2-feed-prints-a-later-regclass.md). Like that, it is a regression.

**How it showed.** A transaction stored a `regclass`, and dropped that table. The subscriber stored our OID. After `ALTER INDEX ... RENAME` it stopped.

**Cause.** The fix listed the changes that alter a name, and missed these.

**Fix.** A write of such a column has a trail if any change of the catalog follows it.

**Test.** `TestTheFeedNamesAnObjectThatItsTransactionGoesOnToDrop` in `server/node` was seen to fail without the fix.

**Cost.** Those trails.
