# A lease went back and forth while its home was down and a survivor had restarted

Status: fixed.

**How it showed.** In the simulator, a range was in term 73 forty seconds after a loss. Each transfer stops it for a moment.

**Cause.** While a range's home is down, the region nearest to it gives the lease away, as it has that home's clients too.
A node that had restarted had never heard from the lost one, and took the first survivor for the nearest. If that was
itself, it gave the lease to the one that really was, which gave it back.

**Fix.** A holder that does not know its own distance from the lost node keeps the lease.

**Test.** `TestALeaseRestsThoughASurvivorHasForgottenItsLostHome` in `sim`. Since [a later fix](new-two-survivors-relieve-each-other.md) it
passes without this one, and `TestAHolderThatHasForgottenItsLostHomeIsNotRelieved` in `placement` does not.

**Cost.** If the nearest region's node restarts during the outage, it keeps the leases that it then wins.
