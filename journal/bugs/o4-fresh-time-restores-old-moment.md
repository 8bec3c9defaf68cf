# O4. A time that the archive had not reached silently restored a much older moment

Status: fixed.

**How it showed.** After the wall clock had been ahead for six seconds, or for half a minute after a restart, a restore
of the present exited 0 without rows that were in the archive.

**Cause.** Any segment whose name ended after the reading was accepted, and the moment was cut down to that segment's
end. After a cold start, segments were named by the marks of the earlier clock epoch.

**Fix.** The reading is translated by the marks of the whole archive, and refused if that puts it beyond the end. Until
an epoch has a mark, a node's own clock stands in, also for the commit times of a feed.

**Test.** `TestATimeIsRestoredExactlyOrRefusedAfterTheClockWasWrong` in `server/backup`.

**Cost.** None.
