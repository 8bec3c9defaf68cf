# A change to a partitioned table made its partitions' deferred checks early

Status: fixed.

**How it showed.** `oracle -histories -seed 9140 compare`. A transaction wrote a row whose parent was still missing, under a
deferred foreign key, and then ran `ALTER TABLE ... DISABLE TRIGGER USER` on the partitioned table. That failed with `23503`.
PostgreSQL goes on, and commits if the parent is there by then.

**Cause.** Since [K44](k44-wrong-codes-and-early-checks.md), any ALTER TABLE made the checks of the table's whole tree, in the
belief that PostgreSQL would refuse it with `55006`. But PostgreSQL queues a check on the partition, and asks only about the
tables that a command changes. So it also lets a transaction create, attach or detach another partition, as one that makes
its partitions on demand does.

**Fix.** Checks wait past every command that changes no row, key or constraint, and past CREATE TABLE. ATTACH and DETACH make
only those of that partition, and of the other ends of its foreign keys (`sql/ddl/deferred.go`).

**Test.** `deferred_past_changes_to_parents.sql` in `sqltest/testdata` has twelve such commands, each with a key that is mended
in time and two that are not. It differed from PostgreSQL in 83 steps.

**Cost.** None.
