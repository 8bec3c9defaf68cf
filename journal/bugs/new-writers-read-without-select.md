# A role that could only write learned a row's partition, and ran functions that it might not call

Status: fixed.

**How it showed.** In a random test of privileges against PostgreSQL 15, which refuses all of these:

- A role without SELECT could name `tableoid` in the WHERE or RETURNING of a write to a partitioned table, or `xmax` in the
  RETURNING of an upsert. Under row security, naming them did not bring in the policies for SELECT. So it learned in which
  partitions the rows lay that it might change but not see, and could pick them by that.
- An UPDATE needed no EXECUTE on the function of a generated column, an index or a domain. With
  `UPDATE t SET a = 2 RETURNING of_a`, a role had the result of a revoked function for any argument.
- `admin` could lock a table through a view whose owner had no privilege on it. That gave it nothing that it lacked.

**Cause.** A write counts as a read once an expression names a column of its table, and the system columns were not watched
for that. Only an INSERT noted the functions of generated columns, indexes and domains. LOCK TABLE checked nothing for `admin`.

**Fix.** The system columns are watched like the others. An UPDATE, an upsert or a MERGE needs EXECUTE on the functions of
every such expression that depends on a column that it assigns. A lock through another role's view is always checked.

**What still differs.** PostgreSQL asks for EXECUTE on an index's functions whenever it writes a new entry. That includes
an update of another indexed column, and one that does not fit on the row's page. We do not, since the role chooses no argument
then. And we ask for it even if no row matches, or the assigned value is the old one.

**Test.** `writers_rights.sql` in `sql/sqltest`, recorded from PostgreSQL. Without the fixes, 14 of its steps fail.

**Cost.** A role that relied on one of these gets `42501`, as in PostgreSQL, until it is granted the privilege.
