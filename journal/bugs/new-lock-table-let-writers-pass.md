# LOCK TABLE kept out only the writers that draw a serial

Status: fixed. Since [KB24](5e2a1ea6/kb24-locks-keep-too-few-out.md), a locker waits for the writers under way, and keeps out readers and schema changes.

**How it showed.** Over five regions, a client locked a busy table and added it up. A little later another connection added it up
again, and the first then committed. In PostgreSQL the two sums are the same. Here they differed for 21 of the 24 lockers that
committed, and 19 more got `40001` because writers had got in. A reader that polled by `clock_timestamp()` under `LOCK TABLE` could miss
rows. Every history was serializable.

**Cause.** A transaction passed a table's [gate](new-lock-table-let-inserts-pass.md) only when it drew.

**Fix.** It passes the gate before it first writes the table, and at `LOCK TABLE ... IN ROW EXCLUSIVE MODE`. If it has shared the gate,
it commits only if it has kept that lock. And a locker asks at its commit whether it still has its own, and gets `40001` if not.
So if a locker commits, nobody else has written the table's rows since it had the lock. Schema changes still do not wait for it.

A write through a partitioned table passes that table's gate, and a partition's when it comes to a row there. The first version passed
them all, so that a lock on one old partition stopped every writer of the table.

An ordinary transfer must make no trip for that, not even the first through a node. So a node reads which gates have ever been closed
when it starts, and again after a gap in its lease on the catalog. The lease tells it of all later closings. The rest are open.

The same run now gave equal sums for all 45 lockers, and none failed. While nodes were killed or paused for three minutes, it did so
for all 30 that committed. Three got `40001`.

Two other ways were considered. A locker could fail if anybody has written the table, which costs writers nothing, but then it would
never commit on a busy table. A writer from before the closing could commit once the locker has ended, and not be refused. But in
PostgreSQL `LOCK TABLE` waits for such a writer, and applications use it for just that.

**Test.** `server/node/gatewrites_test.go`. The tests of `sql` that count trips show that a transfer makes no more.

**Cost.** Where nobody locks a table, under 1 µs of the 14 that SQL takes for a transfer. With 50 clients in five regions, in one
run of 8 s each, whole updates made 615 a second against 619 before, interactive ones 422 against 421, and a hot row 305 against 306.
Twenty mixed clients made 138 against 137 beside migrations of other tables. While four regions were killed in turn and one was
paused, they made 105 against 107, with the same dips, and no `40001`. For up to a second after a gap in its lease on the catalog, a
node's first writers of each table read its gate. If the gates have been split off from the catalog's range, and theirs is down just then,
those writers wait for it.

A migration that writes rows takes a trip more, and so does the commit of a locker. Otherwise, what `LOCK TABLE` cost the writers
that draw, it now costs all of a table's writers:

| 50 clients, commits a second | Before | After |
| --- | --- | --- |
| Whole updates, for 4 s after one short `LOCK TABLE` | 585 | 420 |
| Interactive ones, likewise | 415 | 325, and 22 got `40001` |
| A hot row that is read and then written, likewise | 305 | none |
| Whole updates, beside a locker every 2 s that holds on for up to 1 s | 606 | 234 |
| The hot row, beside that locker | 303 | 26, and 31 got `53000` in 20 s |

- An interactive transaction, a COPY or a migration that has written the table before its gate closes gets `40001` at its commit.
  PostgreSQL would have the locker wait. One that is sent whole is run again. So a batch that takes longer than the time between two
  periodic locks commits only if it begins within 4 s of one, unless they come every few seconds and keep the gate closed.
- A locker gets `40001` at its commit if the gate's leaseholder has failed meanwhile, or if a transaction that has changed
  the schema, in any way, has then written the table's rows. That one waits for about 3 s, and takes the lock away.
- `SELECT ... FOR UPDATE` passes no gate. If such a transaction then writes, and the locker wants its row, one of them gets `40P01`. In
  PostgreSQL that happens under SHARE mode, but not under EXCLUSIVE.

No test is expected to fail for the pause of a hot row, since it lasts for 4 s of real time, which a busy machine may let pass.
`go test ./internal/server/node -v -run TestAHotRowsWritersOutlastLockTable` shows it: the test ends only when groups commit again.
