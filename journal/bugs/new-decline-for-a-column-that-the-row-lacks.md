# An UPDATE that changed nothing was not validated, if it tested a column that was added later

Status: fixed.

**How it showed.** It was found by reading, and then reproduced with two connections to one node. No random run had met it.

1. An account has a balance of 10. `ALTER TABLE accounts ADD frozen bool NOT NULL DEFAULT false` follows.
2. T runs `UPDATE accounts SET balance = balance - 50 WHERE id = 1 AND NOT frozen AND balance >= 50`, and gets `UPDATE 0`.
3. U sees that T has recorded no refusal, adds 100 to the balance, and commits.
4. T records its refusal, and commits. Neither order of the two gives those answers.

`ON CONFLICT DO UPDATE ... WHERE` did the same. So did the error of a CHECK, if the transaction went on from a savepoint.

**Cause.** An addition that is declined takes no lock. Its commit checks only the first test that the row failed, and those
before it. That is enough if SQL turns the row down for the same reason. But a row that is older than a column does not store
it, and so fails `frozen = false` where SQL sees the default. SQL then went on to the balance, which nothing validated. A NULL
under a `NOT VALID` check is alike: it fails the test, and passes the constraint.

**Fix.** If the failed test is of such a column, and the row lacks it, the statement locks the row before it looks at it
(`declinedForLack` in `sql/exec/commute.go`).

**Test.** `TestADeclineForAColumnThatTheRowLacksIsNoWriteSkew` in `sql`.

**Cost.** Such a statement takes one more trip, and holds the row's lock, even if it changes nothing. It already did both
if it changed the row, after which the row has the column's default.
