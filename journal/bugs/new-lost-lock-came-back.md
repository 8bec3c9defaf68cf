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

A late copy of the request itself could bring a lock back too. A gateway sends a request again if it has no answer, and the first
copy may only be held up. A leaseholder granted whatever arrived. With a copy that the simulator was told to hold for 20 s, a
writer that had drawn under `FOR SHARE` committed, although a failover had let a reader lock its row meanwhile.

Now no copy is served once a later one may have been granted (`kv/replica/participant/latecopy.go`). It is turned away as by a
replica that has no lease, so a gateway that still wants the lock asks again.

- A request names the term and the generation by which it was routed. One from before the leader's term is late. So is one from before
  a merge that names the keys taken in, as they may have been split off meanwhile. The gateway already sent each request again when it
  learned of a new term, so a failover or a transfer takes no more trips.
- A lock can also be lost within a term: to a schema change, to end a deadlock, or because its gateway seemed dead. So the leader
  remembers the latest request that it has answered for each transaction, and any with no higher ID is late. Once the transaction
  has no locks there, that goes into one number for its gateway.

Three other cures were not built. To tell an old request by its timestamp would refuse every one that waits through a failover. An unlock
that is sent behind each unanswered copy can overtake it, on the way round a broken link. And for the holder to compare the grant
that it finds with the one that it was told of, a prepare would need another field, which is in the log.

A session's [advisory lock](k3-two-holders-of-an-advisory-lock.md) rests on its token, and so was never misled.

**Test.** `TestALostLockDoesNotReturnFromAFailedTransfer`, `TestALostLockDoesNotReturnWithALateCopyOfItsRequest` and
`TestASharerThatHasDrawnIsNotSavedByALateCopyOfItsRequest` in `sim`, and the scripts `late_lock_*` in `kv/replica/participant`, with five
planted bugs. `TestALockOutlivesAChangeOfItsRange` shows that transfers, splits and merges still keep their locks.

**Cost.** A transfer or a split whose election takes a second term loses its locks, as a failover does. A request for a lock takes a trip
more in some races with merges, or if a later one of its gateway overtakes it. A gateway gets no
lock until it has heard of the range's term, even if the same node leads again.

Protocol 22: two more numbers in a request for locks, so builds from before cannot join. The copy for a merge names the generation, in a
field that was unused.
