# K49. A restored folder had its copy's note of the support period

Status: fixed.

**How it showed.** It had not. It needs a release with a shorter period, and a copy from a run of that release.

**Cause.** A start waited out earlier promises for the period in the folder's note, which a copy may have too short.

**Fix.** A start in recovery waits for the longest period that any release has had, and stores that until it has.

**Test.** `TestADiskInDoubtDoesNotTrustItsNoteOfTheSupportPeriod` in `kv/replica`.

**Cost.** After a reboot a node votes 0.3 s later.
