# T11. A rolled-back ALTER SEQUENCE made the sequence repeat values

Status: fixed.

**How it showed.** After 1 to 5, `BEGIN; ALTER SEQUENCE s INCREMENT BY -1; SELECT nextval('s'); ROLLBACK` made it give 4
and 5 again.

**Cause.** The uncommitted definition moved the position that everybody shares.

**Fix.** A value that goes back under an uncommitted definition, by its direction or by CYCLE, moves a position of the
transaction's own. Only its commit stores that.

**Test.** `altered_sequences.sql` in `sql/sqltest`.

**Cost.** None.
