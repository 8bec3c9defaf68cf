# K46. The temporary tables of a node that never returned had to be dropped by hand

Status: fixed.

**How it showed.** They stayed in the catalog and on the disks for good.

**Cause.** Only the node itself swept them, when it next started.

**Fix.** Every node looks every 10 s for temporary schemas of nodes that have been removed. A node that is only down may
still have the session, so its tables stay.

**Test.** `TestTheTemporaryTablesOfARemovedNodeAreDropped` in `sql`.

**Cost.** None.
