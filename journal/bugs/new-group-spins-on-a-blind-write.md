# A group that wrote a locked row without reading it was refused in every round

Status: fixed.

**How it showed.** In seed 28 of `TestGroupsDoNotWaitForASlowMember`, almost nothing committed for 1.6 s. One member wrote
a row that a transaction outside the groups had locked. Its group was refused every 70 ms, with all the members that were
connected to it. After 32 refusals a member's client gets `40001`.

**Cause.** A refusal named only rows that the group had read. Told of no conflict, the executor did not queue for the lock.

**Fix.** A refusal of a speculative prepare that would name no row names those that it only writes, and that are in use.

**Test.** `TestAGroupWaitsForTheLockOfARowThatItOnlyWrites` in `sim`, with a planted bug.

**Cost.** None.
