# A lock that had been lost could come back

Status: fixed.

**How it showed.** It was found by reading, and then reproduced in the simulator. A lease was on its way to a replica that was not
elected. Another replica led for a moment, with no locks. Then the first got the lease after all, and the old locks were back.
No wrong answer was seen. But `LOCK TABLE`, and a writer that has drawn under `FOR SHARE`, take a lock that is there to have
been there throughout. A poll could thus have missed an id.

**Cause.** A replica kept the copy of a transfer's locks for 5 s, and gave it to whichever lock table it built next. The same went
for the copies at a split and at a merge.

**Fix.** A copy is for one occasion (`kv/replica/locktransfer.go`). That of a transfer is for the very next term, and that of a split
for the new range's first election. That of a merge is for the generation that the frozen range waits for. In each case nobody
can have served those keys in between.

**Test.** `TestALostLockDoesNotReturnFromAFailedTransfer` in `sim`, with a planted bug. `TestALockOutlivesAChangeOfItsRange` shows
that transfers, splits and merges still keep their locks.

**Cost.** A transfer or a split whose election takes a second term loses its locks, as a failover does. Protocol: the copy for a merge
names the generation, in a field that was unused. So a merge loses the locks that an older build sends to a newer one.
