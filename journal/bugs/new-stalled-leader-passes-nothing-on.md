# A replica that was stalled at a merge won every election, and stepped down at once

Status: fixed.

**How it showed.** In simulator seed 253201497 with `-episode disaster`, a range that still had three of its five replicas got
no leaseholder, in 160 terms. `recover` left it alone, since it had a majority.

**Cause.** One of the three could not apply a merge, as a newer range held some of those keys on its node. It had the longest
log and was needed for a majority, so only it could be elected. It then stepped down before the others had got its log, or
heard what was committed. So none of them ever got far enough to send it a snapshot.

**Fix.** A replica that is elected while it is stalled leads for a second. It serves nothing meanwhile, since it cannot apply
the first entry of its term.

**Test.** `TestAStalledReplicaLeadsLongEnoughToPassOnItsLog` in `kv/replica`. The seed passes.

**Cost.** When a stalled replica wins an election, the range waits about a second longer for a leaseholder. Such a replica stands last.
