# KB14. After folders were put back, a subscriber skipped commits

Status: fixed, unless a second reader has used the slot.

**How it showed.** A node's folder was put back to a copy that was 25 s old. Its PostgreSQL subscriber was refused for some
seconds, and then went on by itself. It kept a row that was gone, and never got one that had been committed meanwhile.

**Cause.** A starting point was refused only while it was ahead of the present, and the cluster's time runs again over the same
timestamps ([V13](v13-backup-after-a-folder-was-put-back.md)).

**Fix.** A stream stores how far it may send before it does, with the renewal of its claim (`sql/feed/history.go`). The slot
is put back with the folders, so every position of the lost history is above that mark. Such a position is taken only if the
clock epoch is still the slot's, or if this process gave it out as the current LSN. Folders cannot all be put back without a
cold start, which opens an epoch. The slot also goes on refusing the last point that it has refused, whoever reads it meanwhile.

**What we tried, or did not choose.**

- The first fix only remembered a point that had been ahead of the present. A consumer that came later was not noticed.
- Refusing every position that was never sent stops Debezium on a slot that was made for it. It takes its own snapshot, and
  starts from `pg_current_wal_lsn()`.
- Starting such a consumer from the mark skips nothing, but leaves it the lost rows with no word.
- Letting time jump by the wall clock at a cold start would keep the histories apart, but no wall clock is trusted.

**Test.** `TestAPositionOfALostHistoryIsRefusedHoweverLateItComes` in `server/node`, and
`TestAPositionThatWasOnceAheadOfThePresentStaysRefused` in `sql/feed`.

**Cost.** No further commit. After a cold start, a good position that another node gave out is refused until the slot has
been used or advanced.

[A second reading](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.

## A second reader hid the gap

A reader that streamed from the slot first moved the mark over the lost positions, and the slot's consumer was then let in.

**Fix** (`sql/feed/fork.go`). The slot keeps the mark that it had at each cold start. A position above that must be one that
this history could have sent: a commit, which is looked up, or a keepalive's. Keepalives then keep to a grid of 67 ms, whose
offset differs between histories. The doubt ends when a reader brings a position of its own from before the mark, since that
is the slot's consumer. It covers a week of positions.

We did not tell readers apart by role or `application_name`, which two may share. Nor did we refuse all that follows the mark
until the consumer returns: `pg_recvlogical` names no position at first, and does when it reconnects.

**Test.** The last part of the test in `server/node`, which got no error before.

Any position in the half second before a transaction of over 510 changes passed at first, since the LSNs of such a transaction may reach back that far.
The look-up now numbers the changes, and takes only an LSN of that form which they do reach: two microseconds for a thousand changes.
The test is `TestALargeTransactionVouchesOnlyForItsOwnPositions`.

**What is left.** After a second reader, a lost position passes if it falls within a microsecond of a new commit, of one of its changes, or of the grid.
At 1,000 commits a second that is one case in 500. The second reader would send the very same request when it reconnects, so no look-up can tell
the two apart. The cure is for two histories to share no timestamps, as by a long random leap of time at each cold
start. That changes the clock and all that expires by it, and was not tried. While a slot is in doubt, a position that another node gave as the current LSN is
refused until the slot is advanced to it.

`TestASecondReaderNeverHidesALostHistory` in `server/node` is expected to fail. It commits at a moment that the lost history also
ran over, and then brings that position, as a consumer would whose last lost commit fell in the same microsecond.
