# Estimates of size raced with Pebble's compactions

Status: fixed.

**How it showed.** The race detector reported three races in one run of `server/node`, each inside Pebble 2.1.7.

**Cause.** `EstimateDiskUsage` caches sums in a slice on each node of Pebble's tree of tables, and stores into it without the lock
under which `Metrics` and the picking of compactions append to it. A sum can thus be lost. [Sorted runs](../sorted-runs.md) made such calls
far more frequent, and a flush also took an estimate of zero to mean that its run was empty.

**Fix.** Sizes come from the list of tables, which has no cache. Whether a run exists no longer rests on an estimate.

**Test.** Those of `server/node` that load rows, under `.ci/race`. None forces the race.

**Cost.** An estimate takes time in proportion to the store's tables, of which there are at most about 4,096.
