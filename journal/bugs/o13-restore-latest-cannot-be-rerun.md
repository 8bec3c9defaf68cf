# O13. An interrupted `restore --at latest` could not be run again

Status: fixed.

**How it showed.** `latest` had moved on, and the new cluster refused it as "part of another backup".

**Cause.** The claim on the cluster had to name the very same moment.

**Fix.** A run may go on to a later moment. It starts from the earlier run's backup, even if there is a newer one, so it
writes every key that the earlier run can have. It discards the tables that were dropped in between. Any other restore
is refused, with the flag that finishes the first.

**Test.** `TestAnInterruptedRestoreGoesOnToALaterMoment` in `server/node`.

**Cost.** The call for backups is now `backup.5`, so the command and the nodes must be of one version.
