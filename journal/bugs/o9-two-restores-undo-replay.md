# O9. Two runs of `restore --at` could leave old rows, and report success

Status: fixed.

**How it showed.** One run stalled between two steps of its replay. A second loaded the backup again. The first then
went on from its next step, and printed "Restored".

**Cause.** Any step of a run could take the claim on the cluster from another run.

**Fix.** Only the first step can. A later one must find the claim of the step before it, or the run fails and can be
started again.

**Test.** `TestARestoreFailsIfAnotherHasLoadedTheBackupMeanwhile` in `server/node`.

**Cost.** None.
