# O9. Two runs of `restore --at` could leave old rows, and report success

Status: fixed.

**How it showed.** One run stalled between two steps of its replay. A second loaded the backup again. The first then
went on from its next step, and printed "Restored".

**Cause.** Any step of a run could take the claim on the cluster from another run.

**Fix.** Only the first step can. A later one must find the claim of the step before it, or the run fails and can be
started again.

**Test.** `TestARestoreFailsIfAnotherHasLoadedTheBackupMeanwhile` in `server/node`. At first it cancelled the second
run, whose last claim could still arrive and fail the first run, so without the fix it failed in only 1 run of 8. Now
the second run dies without sending anything, and without the fix the test failed in 9 runs of 9.

**Cost.** None.
