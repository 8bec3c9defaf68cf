# A job whose function never returned kept its node from taking over any other

Status: fixed.

**How it showed.** Found while mending S1. A node that had taken such an index over stayed in its function, even after
`DROP INDEX`, and looked for no other unfinished change.

**Cause.** One goroutine took jobs over one after another, with a context that ended only with the node.

**Fix.** Each has its own goroutine, which is cancelled once the job has left the catalog.

**Test.** `TestAJobThatNeverEndsHoldsUpNoOtherAndStopsWhenItIsDropped` in `sql`.

**Cost.** None.
