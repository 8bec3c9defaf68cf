# Attacks on the fixes of time and the fast paths

These ran in scratch drivers, unless a test is named. PostgreSQL 15 was the oracle for SQL.

## W4 and W9: CHECKs and CASEs in an update that commutes

- **Found:** [CHECKs that cast to a domain or spell an enum, and a CASE that adds nothing](../new-update-by-key-skipped-a-redefined-check.md).
- CHECKs on `current_user`, `current_timestamp`, `localtimestamp`, a setting, TimeZone, DateStyle and IntervalStyle all fired as in PostgreSQL.
- Domains are tried only on assigned columns, but none was missed: through partitions, a row that moves, an upsert, MERGE, a view, a generated
  column, a dropped column, `SET (a, b) = (SELECT ...)`, and a foreign key's CASCADE, SET NULL and SET DEFAULT.
- 2,500 random updates and upserts had nested CASEs in SET and WHERE, four types near their limits, NULLs and failing conditions. 1,833 commuted.
  After the fix every result and row was PostgreSQL's. Where both failed, the codes were not compared.
- Three differences remain, each about an error. PostgreSQL folds `1 / 0 + NULL` to NULL and raises nothing. It does not try a domain for
  `SET v = v`. Its MERGE tried the domain of a generated column whose inputs were not assigned, which its UPDATE does not.

## V17: an upsert whose WHERE fails

- Upserts that name one row twice, declined first or last, and batches of 2,500 new and declined rows all answered as PostgreSQL does.
  No new attack was made on their locks.

## V9: the clock under a lock

- **A lock in the middle of an expression corrupts the statement.** It did not, in RETURNING of additions and upserts, a scan of rows that had been
  added to, CTEs, joins, cursors, held cursors, savepoints, exception blocks and stable functions. Those ran with one client, so no lock had to wait.
- **Others pay for it.** Ten interactive clients added to one row in five regions, for 3 s each. They made 65 to 78 commits a second with `now()`,
  with the clock in defaults that were not used, with `pg_sleep`, and with the clock read before the addition. Any call after the addition pays,
  even one in a WHERE that is neither stored nor returned. The changelog now says so, with the numbers.
- **Left open:** [`statement_timestamp()` in a routine](../new-statement-time-in-routines.md).

## V3: `last_value`

- **`GiveBack` goes below what its own node has shown.** It does not. `TestARunThatIsDiscardedGivesBackNoValueThatItsNodeHasShown` fails without that floor.
- **The read waits for its own transaction.** It did not, after ALTER, RESTART, CREATE or `setval`, when read-only, or on a temporary sequence.
- Reads and draws through five regions, beside five clients that drew, never gave a value at or below one that had been shown.

## V16: a refresh

- **A commit that is under way slips past the closing.** Ten writers in five regions, whole and interactive, read the view and inserted 537 rows
  beside nine refreshes. Each view had every row whose writer had seen an older one. That is a small sample, and the race still has no test.
- **A refresh that fails leaves the view closed.** The next writer went through.
- **Left open:** [readers, and `CONCURRENTLY`](../new-refresh-is-two-transactions.md).

## Y10: a machine that stops with its clock

- **Found:** [times that are named for others, and a poll from the instant of the stop](../new-woken-node-named-an-old-time.md).
- Each of these passed 40 seeds afterwards, with stops of 300 ms.
  - Twelve stops a seed, of any node, which then heard no ping. It ran all kinds of transaction as it woke, half of the time before the
    leaseholders had heard the outcomes of the commits that it had missed.
  - Two nodes at once, of five and of three. That is more than the guarantees promise.
  - Every node in turn: of five, 0.4 s and 3 s apart, and of three, 3 s apart.
- **Eight stops of one node, in quick succession.** One seed of 40 missed a bound on staleness, after stops of 784 ms in all within a second.
  The guarantees now say that stops add up until the node notices.
- On paper, a write with no conflict is stamped no lower than its leaseholder's `Earliest`, which may trail the other commit's node by the way
  between them. The guarantees now name that assumption.
- On paper, a transaction checks only the moment at which it began. If the stop comes later, as while it waits for `LOCK TABLE`, a snapshot that it
  takes before the node notices may be low. That is strictly serializable, and was not tried.
- A low time only makes collection, a new slot and LISTEN start earlier. Sequences order their blocks by local time, which a stop does not reverse.

## Tests that changed, read a second time

- **`kv/replica`.** The tests of claims, overrides, polls, young ranges, the idle range, the frozen range and `closeUpTo` are as strict as before. Those of
  claims and polls are stricter, as they now go by the messages that are sent.
- **The slow node.** Only a premise changed, and it still demands that clients have waited. The shortest retention of any run is the right bound, since a
  threshold never falls. A forgotten vote is excused only if its candidate forgot too and did not win.
- **The history's check** excuses a woken gateway from the order of all commits that it has no conflict with, even where it uses no lease of its own.
  So only one scenario guards the last row of the guarantees' table. Runs without a stop are checked as before.
- **The feed's tests** now expect each change that PostgreSQL would send. The case of a value that one statement frees and takes keeps the old rule tested.
- **The move into `kv/replica/repair`.** A replica leaves its shard only through `stop`, which ends its recovery before another can open. `install` looked up its
  replica before the move too. The bids read the same, line by line.
