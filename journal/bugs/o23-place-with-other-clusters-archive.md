# O23. The archiver accepted a place with another cluster's segments

Status: fixed.

**How it showed.** The old backups were gone and `changes/` remained. The segments of both clusters mixed, and nothing
could be restored.

**Cause.** Only manifests said whose a place was.

**Fix.** `changes/cluster` now names the cluster, and where an earlier version has not written that, the last segment
does. Both `archive` and `backup` refuse another cluster's place. A restore passes over a foreign segment that its own
cluster's cover.

**Test.** `TestTheArchiverRefusesAnotherClustersChanges` in `server/node`.

**Cost.** One more file in a place, which earlier binaries ignore.
