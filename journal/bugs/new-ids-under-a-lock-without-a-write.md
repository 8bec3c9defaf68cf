# Ids did not commit in order under a row's lock, unless the row was both read and written

Status: fixed.

**How it showed.** Whole transactions ran `SELECT ... FOR UPDATE` on one row, and then inserted an event with a serial id.
In PostgreSQL the lock makes those ids commit in order. Here a reader that polled for higher ids missed 87 of 214 events.
After `UPDATE ... SET v = v + 1` in place of the lock it missed 68 of 170. Every history was serializable.

**Cause.** A speculative run takes no lock, and its commit checks only that nobody else has one at that moment. So two
runs may draw in one order and commit in the other. An UPDATE that commutes takes no exclusive lock at all, and a real
lock can be lost with its leaseholder.

**Fix.** [Relying on versions](new-ids-fall-when-a-balance-comes-back.md) had mended this for a row that is read and then
written. A mere lock leaves no version. So a transaction that draws under `CACHE 1` now deletes a place key for each row
that it had locked or changed by then, on condition that nobody has since its value was reserved (`kv/txn/places.go`).
That holds in the same way for interactive, speculative and grouped transactions. So that they are not refused, its
additions take their rows' locks before it draws, and a refusal for a place key counts as one for its row.

A transaction with over 4,096 such rows makes no place key for those that it writes under real locks. If it loses such a
lock to a failover, another that only locks the row can pass it.

At first, transactions that added to twenty rows and then drew got `40P01`. Each waited for the others' shared locks, and
overtook them on one row at a time. One that overtakes now does so on all the rows that it asks a range for.

Three other ways were not built. To write the row again as it is would send the change feed an update that nobody made.
Real locks for all would slow a hot account to three postings a second. A mark in the leaseholder's memory would have to
survive splits, merges and failovers.

**Test.** `sim/places_test.go` with six planted bugs, and `server/node/outbox_test.go`.

**Cost.** Speed, only for transactions that lock or change a row and then draw under `CACHE 1`. Each such row adds a
deletion of 12 bytes, in the range that holds the sequences, and counts twice towards a member's 512 keys. In five regions
on one machine, one run of 10 s each, with an INSERT of a serial after the first statement:

| First statement | Clients | Before, a second | After |
| --- | --- | --- | --- |
| an addition to any of 10,000 rows | 50, whole | 162 | 150 |
| an addition to one row | 50, whole | 156 | 145 |
| the same with `CACHE 100` | 50, whole | 548 | 566 |
| `FOR UPDATE` of one row | 50, whole | 149 | 169 |
| an UPDATE of one row that does not commute | 50, whole | 160 | 164 |
| an addition to one row | 10, interactive | 28 | 3 |
| an UPDATE of one row that does not commute | 10, interactive | 3 | 3 |

With ten interactive clients that make transfers with serial entries, 10 s gave 39 commits against 289 if all pay one
merchant, 50 against 261 among eight accounts, and 173 against 289 among fifty. Some sixty such clients on one account
get `53000`. `CACHE 100` gets the old rate back, and so does an INSERT that comes before the UPDATEs.
Such a transaction can also get `40001` if its lock is lost in a failover, which an addition that commutes does not.
[Some got `40P01`](new-additions-that-draw-deadlock.md) although they kept their rows in one order.
