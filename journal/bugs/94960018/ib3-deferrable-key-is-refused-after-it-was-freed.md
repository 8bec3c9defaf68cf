# IB3: a deferrable unique key was refused after it had been freed

**Who found it.** An independent test of locks and unique keys.

**How it showed.** A transaction read some row. Another then freed a value of a `UNIQUE DEFERRABLE` column, and committed. The first inserted that value, and got `23505`.

**Cause.** The check reads the index at the snapshot, which moved only for those who had written the value, and not for those who had removed it.

**Fix.** Before it calls two entries duplicates, the check locks both. That waits for [a transaction that is removing one](ib2-freed-unique-key-is-not-held.md), and finds a removal that has committed.
An immediate check then starts its statement again, and succeeds. A deferred one gets `40001`, where PostgreSQL commits.

The freer could have left a version at the value's key instead, as a writer does, and a deferred check would then succeed. But that is one more write for each deleted row,
which counts against the size of a commit, and a node of an older build would leave none.

**Cost.** One trip before a deferrable key's `23505`.

**Tests.** `TestAUniqueKeyThatWasFreedAfterTheSnapshotIsFree` and `TestADeferredCheckDoesNotCallAFreedKeyTaken`.
