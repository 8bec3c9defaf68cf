# O1. A few seconds of a full disk stopped the archive, and made later moments unrestorable

Status: fixed.

**How it showed.** After a write that failed part-way, the archiver tried the same name for ever. After its restart
`backup list` showed one unbroken period, but every later moment failed with "is corrupt". The same failure left an
empty manifest, or an empty key ring.

**Cause.** The library for folders renames its temporary file even after a failed write, and before any sync. A restore
took the first of overlapping segments, and never another.

**Fix.** The command writes, syncs and then links a file itself, so a name always stands for a whole file. The link also
makes sure that only one of two commands creates a manifest or a key ring. A restore passes over a damaged segment that
others cover, which mends the archives that earlier versions have left.

It also passes over the empty manifests and key rings that they have left.

**Test.** `TestAFailedWriteLeavesNoFile` and `TestADamagedSegmentThatOthersCoverIsPassedOver` in `server/backup`.

`TestTwoCommandsThatEncryptOnePlaceShareARing` and `TestAnEmptyManifestOrKeyRingWasNeverWritten` are there too.

**Cost.** None.
