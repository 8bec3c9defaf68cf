# A restore that was killed after its last step could not tell that it had finished

Status: fixed.

**How it showed.** Two of twelve restores that were killed at random, and run again, ended with "the cluster is not new".
Their clusters were whole, but the operator would have thrown them away.

**Cause.** Any cluster with a catalog got that one message.

**Fix.** It now says that an earlier run has finished restoring this backup, and up to which moment. It still fails,
because a cluster that has been used since is no longer that moment.

**Test.** The end of `TestARestoreFailsIfItsFilesArePrunedMeanwhile` in `server/node`.

**Cost.** None.
