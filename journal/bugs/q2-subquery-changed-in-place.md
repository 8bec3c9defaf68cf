# Q2. UPDATE ... WHERE a unique column IN (subquery) changed no row

Status: fixed.

**How it showed.** `UPDATE accounts SET state = 'frozen' WHERE iban IN (SELECT ...)` answered `UPDATE 0`. A view's
computed column that both WHERE and SET used had the wrong value in SET, whether it was an IN or an EXISTS.

**Cause.** To serve `IN` from an index, the planner turned the subquery into an array in place, even when it was only
trying that index. And all uses of a view's column shared one expression, so what was done to one use was done to all.

**Fix.** A subquery never changes its kind: the index asks the same subquery for its values. A view's computed column is
bound anew for each use, and a routine's variable is copied.

**Test.** `sqltest/testdata/shared_expressions.sql`.

**Cost.** A subquery that an index may serve keeps its distinct values beside its hash table.
