# Two survivors passed a lease to and fro while its home was down

Status: fixed.

**How it showed.** In simulator seed 270039583, at 63ed1c0d and at b3e511a5, a range's home region and one more node were lost.
Its lease then changed hands twice a second for the rest of the run, and it served too little for the lost nodes to be replaced.

**Cause.** The survivor that is nearest to a lost home gets its clients, and so [gives away its leases](../spreading-leases.md).
Each node judges that by its own record of round trips, which nobody can measure again. Two each took themselves for the nearest.

**Fix.** A replica that has given a lease away for that reason keeps it for a minute if it comes back. At first nothing
ticked an idle range when that minute was over, so its lease stayed until the next write. It now asks for that tick:
`TestAnIdleRangeIsTickedUntilItsRestEnds` in `kv/replica`.

**Test.** `TestALeaseThatComesBackFromItsReliefRests` in `sim`, with a planted bug.
`TestALeaseRestsBetweenTwoThatThinkThemselvesNearest` runs that seed, which by 09ce9c72 passed without the fix. The older planted bug "a lease is
relieved by a guess" is gone, since this fix also ends the exchange that it caused. Its scenario and its rule are unchanged.

**Cost.** Two such nodes may still exchange a lease once a minute. If such a handover fails, the next is a minute later.
