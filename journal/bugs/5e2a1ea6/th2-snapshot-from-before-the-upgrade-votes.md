# TH2. A machine's snapshot from before the upgrade still votes at once

Status: fixed. Found by an independent test of the fixes of forks, keys and rows. [The fix of KB17](kb17-a-snapshot-voted-at-once.md) misses it.

**How it shows.** Five nodes of 5e2a1ea6 are stopped for the upgrade, and one's folder and stamp page are copied. All five run the new
build for some seconds. Two go down, and the other three acknowledge a row and are killed. The copy is put back, and starts with the
two that were down. They serve without the row, and it is then gone from all five. With a copy from after the upgrade the row is kept.

**Cause.** The old page has no beats. `Stamp.Vouches` vouches for it, and gives it a new random upper half each time. The peers' beat
has another half, so it counts for nothing.

**Test.** `TestASnapshotFromBeforeBeatsIsFoundOut` in `disk/syncstamp` fails without the fix.

**Fix.** A page with no beats always begins at the same one.

**Cost.** None.
