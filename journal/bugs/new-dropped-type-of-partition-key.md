# Dropping a partition key's type left a table that nobody could read

Status: fixed.

**How it showed.** After `DROP DOMAIN ... CASCADE` of a partition key's domain, every statement on the table ended its
session with `XX000`. A partition could also have a trigger named like one that it inherits, and both fired.

**Cause.** CASCADE dropped the column, and left the key. Names of triggers were checked in one table only.

**Fix.** CASCADE drops the table, as in PostgreSQL. A name must be free in the whole tree.

**Test.** `partition_dependents.sql` in `sqltest/testdata`.

**Cost.** None.
