# Two clones could race for one place

Status: fixed.

**How it showed.** A clone stored a backup or a segment between the original's check and its write. Both succeeded, and the
place had two histories.

**Cause.** The check and the write were two steps, and the two files had different names, so the store refused neither.

**Fix.** Each writer first creates the next of one series of numbered files. The loser gets the error for a cluster that was put
back, and stores no manifest or segment. [The options](../backups.md#one-history-to-a-place).

**Test.** `turn_test.go` in `server/backup`.

**Cost.** One more small file, written and read once, for each segment and backup. A commit too, if the last turn was through
another process.

[A later attack](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.

## On a store with no exclusive create

With `single_writer=true`, or on a file system without hard links, both clones could be given one turn.

**Fix** (`server/backup/rivals.go`). The winner of a turn writes an empty file that is named for its receipt, and then lists
those of the turns around. It goes on only if its cluster has all those receipts. At least one of two sees the other, as in
Dekker's algorithm, and both may. This needs only that a listing shows what has been written.

Turns had also replaced the archiver's look at the place after a pause, so it no longer noticed a writer that takes no turn.
That look is back.

**Test.** `TestACloneThatReplacesTheTurnOfAnotherStoresNothing` and `TestAnArchiverThatWasHeldUpDoesNotFollowTheBackupOfAClone`.

**Cost.** One more file and two listings for each segment and backup.
