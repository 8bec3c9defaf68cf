# An archiver that was restarted at once warned of a gap that was not there

Status: fixed.

**How it showed.** In [an attack on other fixes](ruled-out/attacks-on-fixes.md). `regionfast archive` was started again before its
position had first moved. It warned that the archive "begins anew, and the time in between cannot be restored". But it went on
where it was.

**Cause.** The node tells an archiver its position, and since when the archive has had no gap. If the place has been used before and
the two are equal, the archiver concludes that the node has just begun the archive anew (`begin` in `server/backup/archiver.go`).
They are also equal until the position first moves. Only the warning rests on that conclusion.

**Fix.** The node knows whether it has made a new hold, and now says so in its answer.

**Test.** `TestAnArchiverThatIsRestartedAtOnceWarnsOfNoGap` in `server/backup`, which had been expected to fail.

**Cost.** None.
