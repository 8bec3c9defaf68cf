# SL4. `q := row(r.*)` lost a replaced column

Status: fixed. [An independent test of locks, sequences and queries](test-of-locks-sequences-and-queries.md) saw it once. [The fix of TM4](tm4-kept-row-through-an-expression.md) missed it.

**How it showed.** A DO block read a row into `r`, dropped and added `amount`, ran `q := row(r.*)`, and stored `q.amount`. It committed NULL. PostgreSQL 15 fails
with an internal error, and 5e2a1ea6 kept the value.

**Cause.** TM4's rule went by the type of the expression, and that of a `ROW` names no table.

**Fix.** For such a record it goes by the type of the variable that is assigned, so the statement fails with `0A000`.
Ten other uses of `r`, such as `SELECT r.* INTO q` and `INSERT ... VALUES (r.*)`, gave PostgreSQL's results already. In nine of them that is NULL.

**Test.** `TestARowThatIsMadeOfAVariableLosesNoReplacedColumn` in `sql/sqltest` fails without the fix.

**Cost.** None.
