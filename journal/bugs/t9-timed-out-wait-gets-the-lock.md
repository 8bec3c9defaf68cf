# T9. A wait that had timed out got its lock afterwards

Status: fixed.

**How it showed.** A session got `55P03`, rolled back to a savepoint and went on. When the holder committed, the lock
went to that session, which kept everybody else out until it ended.

**Cause.** The gateway stopped waiting, but its request stayed parked at the leaseholder.

**Fix.** A request for locks or turns that fails is withdrawn, with the locks that it had got so far. Those that the
transaction had before stay. The message is sent once. If it is lost, the lock is held until the transaction ends.

**Test.** `TestAWaitThatHasTimedOutDoesNotGetItsLock` in `server/node`.

**Cost.** Protocol: an `Unlock` may name a key whose lock is kept.
