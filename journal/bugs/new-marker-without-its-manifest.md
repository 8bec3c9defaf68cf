# A loss of power could leave a marker without its MANIFEST

Status: fixed.

**How it showed.** In 2 of 200 seeds of `TestAStoreGoesOnFromWhatEachLossOfPowerLeaves`, the store did not open again:
"could not open manifest file". Power had been lost during the Open before.

**Cause.** Pebble v2.1.7 creates a MANIFEST, creates the marker that names it, and removes the old marker, with one sync of the
folder after all three. It does so at each Open, and when a MANIFEST has grown large. The test's disk keeps any subset of the
names that are not synced, as POSIX allows. We expect that a file system with an ordered journal never does, and have not seen it on one.

**Fix.** The store syncs the folder as each MANIFEST or marker is created (`mvcc/manifest.go`).

**Test.** `TestAStoreOpensWhicheverOfItsNewNamesALossOfPowerKeeps`. Its disk never keeps a removal that is not synced, so the
sync for the marker is there by reasoning alone.

**Cost.** Two more syncs at each Open, and one for each step of Pebble's format when a store is created.
