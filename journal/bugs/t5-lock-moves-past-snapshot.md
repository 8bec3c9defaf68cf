# T5. A lock moved a transaction from the past to the present

Status: fixed.

**How it showed.** Under `regionfast.as_of` or `SET TRANSACTION SNAPSHOT`, a transaction read today's rows after `LOCK
TABLE` or `pg_advisory_xact_lock`.

**Cause.** It took the lock itself. The lock's key was newer than its snapshot, which therefore moved up.

**Fix.** Such a transaction takes its locks through separate transactions, as a read-only one does.

**Test.** `TestASnapshotThatIsSharedOrPastStaysWhereItIs` in `server/node`.

**Cost.** None.
