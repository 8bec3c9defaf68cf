# O26. After `recover`, indexes gave wrong answers, and REINDEX left them so

Status: fixed.

**How it showed.** A table and its index carried on from different moments. A look-up found none of hundreds of rows.

**Cause.** Nothing rebuilt indexes after a recovery, and REINDEX skipped those of plain columns.

**Fix.** The mending of the catalog (see O25) marks every secondary index stale. No query reads such an index, and the
nodes rebuild them in the background, one at a time. REINDEX rebuilds every secondary index, and keeps its OID.

A write that needs a stale unique index, to find a duplicate, a conflict or a parent, waits for its rebuilding as it
would for a migration. Those indexes go first. If the rows have duplicates it fails with `55000`, until they are deleted.
The first version let such writes go by the old entries, and an upsert changed the wrong row.

**Test.** `TestAnIndexIsNotReadAfterAnUnsafeRecoveryUntilItIsRebuilt` and `TestAWriteDoesNotGoByAStaleUniqueIndex` in `sql`.
The first was seen to fail when queries may read a stale index, and the second when writes may go by one. When REINDEX
skips plain indexes, the run fails too, as a write waits for ever.

**Cost.** After a recovery, queries scan their tables until the indexes are rebuilt, inserts under a unique index wait
for that, and other schema changes wait for each rebuild. A rebuilt index loses its splits and homes.
