# A lock that had been lost could come back

Status: partly fixed.

**How it showed.** It was found by reading, and then reproduced in the simulator. A lease was on its way to a replica that was not
elected. Another replica led for a moment, with no locks. Then the first got the lease after all, and the old locks were back.
No wrong answer was seen. But `LOCK TABLE`, and a writer that has drawn under `FOR SHARE`, take a lock that is there to have
been there throughout. A poll could thus have missed an id.

**Cause.** A replica kept the copy of a transfer's locks for 5 s, and gave it to whichever lock table it built next. The same went
for the copies at a split and at a merge.

**Fix.** A copy is for one occasion (`kv/replica/locktransfer.go`). That of a transfer is for the very next term, and that of a split
for the new range's first election. That of a merge is for the generation that the frozen range waits for. In each case nobody
can have served those keys in between.

A late copy of the request itself can still bring a lock back. A gateway sends a request again if it has no answer, and the first copy
may only be held up. A leaseholder grants whatever arrives, and takes a lock back only if its transaction has ended. We have seen that only
with a copy that the simulator was told to hold. Two cures were worked out, and neither was built. A leaseholder could refuse requests from
before its term, but every request that waits through a failover is one of those, and would need a new kind of answer and a trip more. A
gateway could send an unlock behind each unanswered copy, but messages that go round a broken link can overtake each other.

**Test.** `TestALostLockDoesNotReturnFromAFailedTransfer` in `sim`, with a planted bug. `TestALockOutlivesAChangeOfItsRange` shows
that transfers, splits and merges still keep their locks. `TestALostLockDoesNotReturnWithALateCopyOfItsRequest` is expected to fail.

**Cost.** A transfer or a split whose election takes a second term loses its locks, as a failover does. Protocol: the copy for a merge
names the generation, in a field that was unused. So a merge loses the locks that an older build sends to a newer one.

**Known issue.** If the request for a lock is held up on one link for seconds, while a second copy is granted and a failover
then loses that lock, the first copy can bring it back. `LOCK TABLE` or `FOR SHARE` would then not notice that others had got in, and
a poll could miss an id. The history is still serializable. This has been seen only in a staged simulation.
