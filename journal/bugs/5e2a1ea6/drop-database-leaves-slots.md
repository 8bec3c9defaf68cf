# DROP DATABASE left its replication slots

**Found by** an independent test, as a lead.

**How it showed.** The slot stayed in `pg_replication_slots`, and held history back until `change_retention` had passed. PostgreSQL drops it.

**Cause.** Slots are not in the catalog.

**Fix.** The statement drops them in its own transaction. A slot that an earlier release has left can be dropped by its name.

**Test.** `TestADatabaseInUseOnAnotherNodeIsDroppedOnlyByForce` in `server/node` was seen to fail without the fix.
