# O2. After the wall clock had been behind for a moment, all earlier times named the wrong moment

Status: fixed.

**How it showed.** The clock was an hour behind for six seconds. Every time in the hour before that then meant the end
of those seconds, for `regionfast.as_of` and for `restore --at`.

**Cause.** The translation took the last mark that was not after the reading, even if the clock never reached the
reading under that mark.

**Fix.** A mark counts only for the readings of its own stretch of time. Marks now have the clock epoch, which tells a
step of the wall clock from the jump at a cold start. So a stretch in which the clock was behind, and was then put
right, gives way to the one that first had the reading. A reading that the clock skipped for good is refused. A time
during an outage gives the state in which the cluster stopped. The archive uses the same translation, over the marks of
all its segments.

**Test.** `TestAReadingNamesItsOwnMomentWhateverTheClockDidLater` in `kv/walltime`, and
`TestATimeIsRestoredExactlyOrRefusedAfterTheClockWasWrong` in `server/backup`.

**Cost.** Segments have format 2, which earlier binaries refuse. Format 1 is still read. A restore to a time reads one
more segment for each step of the clocks.
