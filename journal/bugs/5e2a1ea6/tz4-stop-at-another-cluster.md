# TZ4. `archive --stop` reports success at another cluster's node

Status: fixed. Found by an independent test of the operator's tools. Release 5e2a1ea6 has it too, and [the fix of OL2](ol2-archiver-exits-at-another-cluster.md) left it.

**The promise.** `archive PLACE --stop` ends an archive for good, so that the cluster keeps nothing for it (`archive --help`).

**To repeat it.** Start two one-node databases, and archive the first. Stop the archiver, and run `archive PLACE --stop` with the second as `--host`.
It says that the cluster no longer keeps changes for this archive, and exits with 0. The first still has the hold, and keeps old versions until `change_retention` has passed.
That showed in 2 of 2 runs. With the first as `--host`, the hold ends. No data is harmed.

**Cause.** `StopArchive` did not name the place's cluster in its request, and releasing a hold that is not there is no error.

**Fix.** The command compares the node's cluster with the place's, and fails if they differ. A cluster stays the same one through `recover`.
It releases the hold first, so a copy of the cluster that has taken another ID can still be rid of it. A place that names no cluster is trusted as before.

**Test.** `TestAnArchiveIsNotStoppedAtAnotherCluster` in `server/node` fails without the fix.

**Cost.** The command sends one more request.
