# Estimates of size raced with Pebble's compactions

Status: fixed.

**How it showed.** The race detector reported three races in one run of `server/node`, each inside Pebble 2.1.7.

**Cause.** `EstimateDiskUsage` caches sums in a slice on each node of Pebble's tree of tables, and stores into it without the lock
under which `Metrics` and the picking of compactions append to it. A sum can thus be lost. [Sorted runs](../sorted-runs.md) made such calls
far more frequent, and a flush also took an estimate of zero to mean that its run was empty.

**Fix.** Sizes come from the list of tables, which has no cache. Whether a run exists no longer rests on an estimate.

**Test.** Those of `server/node` that load rows, under `.ci/race`. None forces the race.

**Cost.** An estimate takes time in proportion to the store's tables, of which there are at most about 4,096.

**A second fix.** That list has every table of the store, so its cost grew with the store. Pebble caches a sum only for a node of
its tree that lies wholly within the span, which takes at least 17 tables. The store now keeps the ends of its tables, and asks
`EstimateDiskUsage` about four at a time. The race would need a dozen tables to arrive in one such piece during the call.

| `BenchmarkSizeOfARange`, on a shared machine | 30 tables | 3,000 | 30,000 |
| --- | --- | --- | --- |
| Listing the tables | 33 µs, 13 kB | 399 µs, 775 kB | 5,755 µs, 7.7 MB |
| Four at a time | 21 µs, 5 kB | 19 µs, 5 kB | 15 µs, 5 kB |

`TestSizesAreEstimatedBesidePebblesOwnSums` shows the race to the race detector if the limit of four is lifted. Its first form, with
a few calls after each batch of tables, did not.
