# O14. After pruning, `backup list` offered moments that could not be restored

Status: fixed.

**How it showed.** The oldest backup was deleted, and an incremental one that built on it remained. Each moment of its
period failed.

**Cause.** A period began at any manifest, whether or not its parents were there.

**Fix.** Only a backup with all its parents begins a period, or a restore to a moment. `backup list` names the others. A
period also ends before a last segment that is cut short.

**Test.** `TestOnlyMomentsThatCanBeRestoredAreOffered` in `server/backup`.

**Cost.** None.
