# Ruled out among locks, queues and sequences

- **K48: two of 192 workers with SKIP LOCKED failed.** It did not come back. Over five regions, six workers in three
  regions took jobs for 30 s in each of six ways: in one statement, in a CTE or step by step; by DELETE, or by UPDATE with
  and without an index. None of 3,108 transactions failed. The cause of the two is still not known.
- **K48: a CREATE TABLE got `40003` with no fault.** It came while twelve clusters of 15 nodes shared one starved
  machine. Thirty at once through five nodes, beside two other clusters under load, all succeeded. A
  commit that takes over 10 s gets `40003` by design, so this belongs to [K21](../k21-promise-3-needs-cpu.md), if anywhere.
- **A reservation whose outcome is unknown leaves a block that could be given back twice.**
  [K6's fix](../k6-sequence-goes-backwards.md) ended that, and a block is now given back only if
  [the row is the very version that its reservation wrote](../new-cycle-repeats-early.md).
  `TestAReservationDoesNotGiveBackValuesBelowASetval` in `sql` tests the comparison.
- **The guide said that `FOR NO KEY UPDATE` makes a foreign-key check wait.** It no longer says so. No row lock does, as
  the commit checks that the parent exists.
- **Ordered sequences caused the waits in an overload.** They lengthened them, and
  [were not the root](../new-overload-makes-payments-wait.md).
- **`txid_current()` is out of order under a row's lock.** So it is in PostgreSQL, which gives a transaction its number
  before it waits for the lock.
- **Notifications come out of order under a lock.** They are rows of their transaction, sorted by commit and by place in
  the group. An id in a payload is ordered like any other: `TestIdsThatAreDrawnUnderALockCommitInOrder` in `sim`.
- **A transaction with no rival fails because leases move or ranges split.** Clients with tables of their own ran 243
  migrations and large transactions, of up to 30,000 rows, beside 232 moves and splits of those tables. None failed.
- **A whole migration had no answer for 90 s.** It scanned a busy table before its ALTER, which the guide says ends in
  `40001`, and nine faults slowed its runs. It is run at most 16 times, and the guide says that it has no limit in time.
- **A migration that altered a table and then updated 40,000 rows got `40001` with no rival.** Neither payments nor the
  table's leases do that. None of 152 such migrations failed: 60 in clusters that had just started, and 92 beside twenty
  paying clients, of which 48 also met moves of their leases. It did come when nodes were killed in turn while a migration was
  open, and not when they were stopped. Its turn is a lock in the catalog's range, and once that is lost another node opens the
  table again. The guide says so. That this caused the first sighting is likely, and not known.
- **A payment still waits 45 s when outages meet a queue.** Seventy clients paid one merchant, or among eight accounts, for 50 s
  in each of three ways, while a leaseholder was paused four times for 7 s. The longest wait for an answer was 23 s.
- **Random schedules give an answer that no serial order gives.** Three connections to three nodes each ran up to six random
  statements at once: step by step, with a savepoint around each, whole, or in a pipeline. They had savepoints, ON CONFLICT, MERGE,
  cascades, deferred keys and triggers, EXCEPTION blocks, rows that move between partitions, held cursors, advisory locks and
  `LOCK TABLE`, and one round in seven had a cancel request. PostgreSQL then had to give the same answers and rows in some serial order.
  It did in all but three of 5,224 rounds. Two were [a late cancellation](../new-late-cancel-left-doubt.md). In the third a row broke both a
  deferrable unique constraint and a foreign key, and we named the first where PostgreSQL names the second. There were no faults.
