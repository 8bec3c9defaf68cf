# O2. After the wall clock had been behind for a moment, all earlier times named the wrong moment

Status: fixed.

**How it showed.** The clock was an hour behind for six seconds. Every time in the hour before that then meant the end
of those seconds, for `regionfast.as_of` and for `restore --at`.

**Cause.** The translation took the last mark that was not after the reading, even if the clock never reached the
reading under that mark.

**Fix.** A mark counts only for the readings of its own stretch of time. Marks now have the clock epoch, which tells a
step of the wall clock from the jump at a cold start. So a stretch in which the clock was wrong, and then went back,
gives way to the others. Any other reading that the clock has had twice, or has skipped, is refused. (A first fix took
the later of two, which was the wrong one if a restart came before the clock was put right.) A time during an outage
gives the state in which the cluster stopped. The archive uses the same translation, over the marks of all its segments.
A clock that is set back by less than about 15 s during an outage cannot be told from the jump, so that error of the
clock remains the error of a time.

**Test.** `TestAReadingNamesItsOwnMomentWhateverTheClockDidLater` in `kv/walltime`, and
`TestATimeIsRestoredExactlyOrRefusedAfterTheClockWasWrong` in `server/backup`.

**Cost.** Segments have format 2, which earlier binaries refuse. Format 1 is still read. A restore to a time reads one
more segment for each step of the clocks. For up to an hour after `regionfast recover`, a moment must be given as an
interval or an LSN.
