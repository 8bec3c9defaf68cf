# A schema change took 15.5 s after a region's loss

Status: open.

**How it showed.** `regionfast verify --with all --seed 8211766` at 6634b882, on a crowded machine, called promise 3 broken.
us-east was cut off at 77.6 s. Rows took writes in time, but the probe's schema change ended at 93.1 s.

**Cause.** Unknown. A change of a trigger had begun at 74.9 s and ended at 92.5 s, so the probe probably waited behind it.
We have not ruled out [the open notices](../parallel-loads.md), which were new.

**Test.** None, as it has been seen once.
