# LOCK TABLE did not wait for INSERTs

Status: fixed. This page is about the writers that draw a serial. [All others](new-lock-table-let-writers-pass.md) now pass the gate too.

**How it showed.** In PostgreSQL, a reader that takes `LOCK TABLE ... IN SHARE MODE` waits for every INSERT under way, and can
then poll for higher ids. Here it did not wait. Beside ten writers in five regions it saw 410 of 521 events. Every history
was serializable.

**Cause.** An INSERT took no lock on its table.

**Fix.** Each table has a gate (`sql/gate.go`), which works as PostgreSQL's fast-path locks do. It is a row that `LOCK TABLE`
locks, from SHARE mode up. While it is closed, a transaction that writes the table shares that lock before it draws under
`CACHE 1`, as [`FOR SHARE`](new-for-share-took-no-lock.md) would. While it is open, the transaction only notes that in memory.
The locker closes it by a commit under the catalog's lease, as `setval` does, and then moves its snapshot up. A transaction that
has passed the open gate cannot commit after that. A node opens the gate again when a sharer commits over 4 s after the closing.

The locks are ordinary ones, so deadlocks, `lock_timeout` and dead holders need nothing new. The catalog's lock is not taken. A
schema change that comes to wait at a gate takes the lock away after a second or two, so no role can hold up its own REVOKE.

The same reader now saw 120 of 120 events. With a hot account among the writers it saw 137 of 137 against 626 of 661 before, and
with six seconds between polls 676 of 676 against 1,121 of 1,133. While each region was killed in turn it saw 439 of 439. When
the locker's node was killed, an INSERT went on after 1.5 to 2.1 s, and the next `LOCK TABLE` after 1.6 to 4.2 s.

An attack on the first version found three faults, all mended. `LOCK TABLE ONLY` of a parent kept nobody out. A draw under
ROW EXCLUSIVE mode passed no gate. A transaction that inserted, locked the table and returned to a savepoint could never commit.

At first the writers of a hot account shared the gate like any others. One short `LOCK TABLE` then put all 50 of its clients in the
queue for its row, and they made three commits a second for 30 s, with 26 `40001`s and 49 `53000`s. Now a contended transaction
that is sent whole waits for the gate to open (`sql/gatewait.go`), and a member that a closing has refused runs again. The same
run stopped for 4 s, was back at 200 a second after 7 s, and had no error. Under a `lock_timeout` or a `statement_timeout` of
less than 5 s that wait itself would fail, so such writers still share the gate, and still queue.

At first the locker looked only once whether the gate was locked, just after it had closed it. If a failover or a schema change
took the lock later, and the snapshot then moved up, as it does for a second `LOCK TABLE` or for the lock of a newer row, a poll
saw id 3 while id 2 was under way, and got no error. Now no answer from a new snapshot leaves the session until the gate's leaseholder
has named this very transaction as the holder. It never asks for a lost lock again before its commit, so it has then held it throughout.
It asks only once the snapshot is past, since until then a writer that gets in could still commit below it. That was found by reading,
and `TestLockTableMustHaveItsLockUntilItsSnapshotIsPast` in `sql` is for it. The wait is at most the clock's uncertainty.
[A lock that came back](new-lost-lock-came-back.md) has its own page.

Three other ways were dropped. A `LOCK TABLE` that closes its table as a migration does was built. It needs the catalog's
lock, so any role could have held up all schema changes, which is [S11](s11-role-holds-catalog-lock.md). If every INSERT that
draws always shared a lock, none could join a group, which took a hot account from 154 commits a second to 4. If it only relied
on the table's lock key, all those commits would take one more range, and a reader that rolls back would gain nothing.

**Test.** `server/node/gate_test.go`. `TestALockerThatHasLostItsLockMissesNoId` is for the lost lock.

**Cost.** Where nobody locks a table, one read for each node and table at the first draw. With 50 clients in five regions, in
one run of 10 s each, INSERTs made 156 a second against 160 before, and with a hot account 172 against 165. Otherwise:

- A transaction that drew before the gate closed is not waited for. It gets `40001` at its commit, or runs again if it was
  sent whole. That includes a long COPY. A reader that polls at least every 4 s does this only at its first poll.
- While a gate is closed, its writers neither speculate nor join groups. So a hot account stops for about 4 s at a single
  `LOCK TABLE`, and takes turns, a few a second, beside a reader that polls. After a restart,
  a node's writers share a gate that has ever been closed until one has committed.
- A poll that waits for writers took 1.2 s in place of 0.14 s, and they wait for it. Ten writers beside a reader that never
  paused made 8 commits a second against 35.
- `LOCK TABLE` takes four trips, and a commit and a round to all nodes more if it closes the gate. After the loss of a node
  that waits as a schema change does. It cannot speculate. Ten clients that locked a table and inserted made 2.5 a second against 4.
- It gives `40001` if what its transaction has read before has changed.
- Each later statement that moves the locker's snapshot takes one more trip. It gives `40001` if the lock has been lost by then,
  to a failover or to a schema change, even if the transaction never polls.
- A transaction that has drawn for a table and then locked it keeps that lock after a return to a savepoint.
- A lock on one partition can hold up all the writers that insert through its parent, if they draw.
- Format: two empty rows for each table that has ever been locked, which stay if it is dropped. An older node ignores them.
