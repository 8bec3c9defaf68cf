# V9. Mere locks and additions ordered no times

Status: fixed.

**How it showed.** This was found by trying the relatives of [ids under a lock](new-ids-under-a-lock-without-a-write.md).
Transactions that only lock a row, or add to it, committed out of the order of their `clock_timestamp()`, even on one node. A reader
that polled for later times saw 177 to 234 of 240 rows. After `SET n = n + 1, at = clock_timestamp()` the row's own time could fall.
Every such history was serializable.

**Cause.** The clock had no place keys. And an UPDATE that commutes computes what it sets before it has any lock.

**Fix.** A call of `clock_timestamp()` or `timeofday()` counts as a draw from one more sequence (`ReadClock` in `kv/txn/drew.go`).
So the transaction's additions take their locks first, it takes a place for each row that it has locked or changed, and it marks those that
it shares. An UPDATE that sets a column from the clock does not commute. No reservation is needed, since whoever has committed before
the node's `Earliest` has read its clock already. The transaction only waits until the rows that it has seen are past, which they nearly always are.

In PostgreSQL a lock orders the `statement_timestamp()` of later messages too. So a statement that calls it, and is a message of its own,
reads the clock in the same way before it runs. One of several in a query string keeps the time at which it arrived.
A call through a routine was [mended later](new-statement-time-in-routines.md).

The order is that in which the clocks are read. The times rise only as far as the nodes' wall clocks agree, and
[those may be anything](../../docs/guarantees.md#clocks-and-disks). A transaction could get a later time only by being told one that is not its
node's, and one clock that is a year ahead would then spoil the row for a year.

**Wrong guess.** For a release this stayed a known issue, on the grounds that no fix gives PostgreSQL's order under any clocks. But clocks
agree to a millisecond or so, and the gap between a reading and its commit is a hundred times that.

**Tried and dropped.** A lock's last holder may leave no version. If its commit is not yet past at the next holder's node, its place refuses
that one. So the first version waited until the time of the grant was past, which is a trip to a majority under the lock. Without that wait,
600 seeds of fifteen interactive lockers in five regions had no refusal: a node's `Earliest` trails another's by no more than the way between
them, which the grant has just travelled. On links that break this rule, such a transaction may get `40001`, but never a wrong order.

**Test.** `server/node/stamps_test.go`, and `sim/places_test.go` with two planted bugs. The polling tests passed without the fix until each
transaction did some work after its reading.

**Cost.** None for `now()`, nor for a transaction that reads the clock before it locks or changes a row. Any other pays what one with a
serial does, but for the two trips of the reservation: its additions cease to commute, and the range of the place keys takes part in its commit.
In five regions on eight shared cores, one run of 8 s each, an addition and then an INSERT of `clock_timestamp()` made so many commits a second.
None failed.

| Rows added to | Clients | 85308f66 | After |
| --- | --- | --- | --- |
| any of 10,000 | 50, whole | 594 | 603 |
| one | 50, whole | 585 | 309 |
| any of 10,000 | 10, interactive | 69 | 69 |
| one | 10, interactive | 70 | 6 |
