# O26. After `recover`, indexes gave wrong answers, and REINDEX left them so

Status: fixed.

**How it showed.** A table and its index carried on from different moments. A look-up found none of hundreds of rows.

**Cause.** Nothing rebuilt indexes after a recovery, and REINDEX skipped those of plain columns.

**Fix.** The mending of the catalog (see O25) marks every secondary index stale. No query reads such an index, and the
nodes rebuild them in the background, one at a time. REINDEX rebuilds every secondary index, and keeps its OID.

**Test.** `TestAnIndexIsNotReadAfterAnUnsafeRecoveryUntilItIsRebuilt` in `sql`.

**Cost.** After a recovery, queries scan their tables until the indexes are rebuilt, and other schema changes wait for
each rebuild. A rebuilt index loses its splits and homes. Until a unique index is rebuilt it is enforced by its old
entries; if the rows then have duplicates, the log says so, and it stays unused until they are mended.
