# The archiver went on in an empty folder when its disk was unmounted

Status: fixed.

**How it showed.** Found by reading, and shown by renaming the folder. The archiver made the folder again, wrote there,
and moved its hold. Once the disk was back, the archive had a gap, and no later moment could be restored.

**Cause.** A write makes whatever folders it needs.

**Fix.** The archiver checks before and after each segment that the folder still has its `changes/id`. If not, it warns
and waits, and the cluster keeps the changes.

**Test.** `TestTheArchiverWaitsWhileItsPlaceIsAway` in `server/node`.

**Cost.** None.
