# K71. Among 150 payers, one attempt in seven takes over 10 s

**Status:** its main cause is fixed. Some payments still wait over 10 s behind chains of interactive transactions.

**Who found it.** The ledger's check from outside, with seed 701 and `--secure`. [The first report](../5e2a1ea6/payments-wait-long-among-hot-rows.md) has its runs.

**Cause.** We had blamed the queues. A trace showed that payments were locking whole tables, about every ten seconds. Three kinds of statement read all of a table to change a few rows:

- `UPDATE ... FROM (VALUES ...)` on a table with row security. The planner looked up no join's rows behind a policy.
- The same on a small table whose join column has a secondary index, since the scan was one trip cheaper.
- A trigger's `WHERE id = NEW.account` under row security. A record's field counted as able to leak, so it stayed outside the policy.

Such a run conflicts with every writer of the table. After four losses it is taken for a batch job, and locks the table. That closes the table's gate for 4 s, and for good if it happens
again in that time. No writer of the table can then join a group, so all of them queued for the hot rows' locks, lost runs, and locked more tables. To leave a queue counted as a loss too.

**Fix.** All three are now look-ups (`sql/plan/join.go` and `barrier.go`), and leaving a queue is no loss. [One deadline](../../one-deadline.md) has the other changes, and the measurements.

**Cost.** A statement that writes, and joins many rows to a table with row security, now looks each up, as it does without row security.

**Test.** Those in `sql/session/login_policy_joins_test.go`.
