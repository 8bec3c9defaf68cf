# A deposed leaseholder could lock a row that lacked a commit, which was then lost

Status: fixed.

**How it showed.** It was found by reading, and then reproduced in the simulator. No random run had met it.

1. T adds 1 to a balance of 10. It is prepared there, and is slow to prepare in another range.
2. The leaseholder is cut off from most nodes, but not from T's gateway. A client beside it asks for the row's lock, and waits for T.
3. The next leaseholder commits U, which adds 1 too. T then commits above U, and so after the old lease has ended.
4. The old leaseholder hears T's outcome before it steps down. It grants the lock, and shows 11 as of T's timestamp. The row is 12.
5. The client writes the row back. The next leaseholder finds no version after T's, and lets it commit. U is lost.

**Cause.** A lock shows the newest row, and the gateway takes it to hold at that row's timestamp, even if that is above the
request's. Only the request's timestamp was checked against the lease. Additions commit out of order, so beyond its lease a
leaseholder cannot know what lies below one. A change could be granted or declined on such a row too.

**Fix.** A lock waits unless the lease covers the timestamp of its answer (`kv/replica/participant/lock.go`). A deposed leaseholder
soon steps down, and the gateway then asks the next.

At first the lease was asked only if that timestamp was above the request's, and before a missing row's had been settled. That left
two gaps. A request of several keys may take a later timestamp at one of them, after a wait longer than the retention or for an
addition that has found no room. And a missing row is shown as of the GC threshold, which a long pause can put beyond the lease.
Now the final timestamp of every answer is checked. These two were shown in scripts, and not in a cluster.

**Test.** `TestADeposedLeaseholderLocksNoRowFromBeyondItsLease` in `sim`, with a planted bug, and the three scripts
`a*_lock_shows_no_*_from_beyond_the_lease` in `kv/replica/participant`.

**Cost.** None while the lease is current, since a commit's timestamp is past before any range hears of it.
