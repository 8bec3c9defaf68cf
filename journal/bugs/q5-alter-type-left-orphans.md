# Q5. ALTER COLUMN TYPE on a partitioned parent left foreign keys dangling

Status: fixed.

**How it showed.** `ALTER id TYPE bigint USING id + 100` committed although children referred to the old keys, and
`ALTER id TYPE numeric` failed with a false `23503`.

**Cause.** The foreign keys were checked when the parent had been altered, and its partitions had not.

**Fix.** They are checked after every table of the tree has been converted.

**Test.** `sqltest/testdata/alter_passes.sql`.

**Cost.** None.
