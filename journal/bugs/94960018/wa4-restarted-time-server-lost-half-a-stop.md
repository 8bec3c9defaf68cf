# WA4. A restarted time server lost half of a stop

Status: fixed. An independent test of the witnesses found it.

**How it showed.** In three regions, one with two time servers stopped for 1.2 s, while a third time server restarted. The woken region then reached only that node. Reads with a bound of 3 s missed commits that were up to 3.58 s old.

**Cause.** A new counter started at the median of the others. Of two stopped and two sound ones that is the midpoint, so three counters were behind, and the cluster's time fell back. The new process had seen no former course, and reported no setback.

**Fix** (`firstValue` in `clock/bounds.go`). A counter starts at the third-lowest of the others, if that is provably above the median. The cluster's time then loses nothing unless three seats have stopped.
The other idea was to keep stale reads from reaching back beyond the moment at which a node's own seat began to speak. By reading, that misses a witness without a seat which has restarted too.

**Cost.** None.

**Test.** `TestARestartedTimeServerTakesNoPartOfAStopForTrue` in `sim`.
