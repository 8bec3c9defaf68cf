# TS1. A migration under an advisory lock loses a row that is committed meanwhile

Status: fixed. An independent test of the core found it at fc9ab64e. It came with 46e2da62, so 5e2a1ea6 does not have it.

It breaks promises 1 and 2, and those that a rewrite keeps every row and that indexes and constraints are true. It takes one node and no fault.

## How it shows

```sql
CREATE TABLE t (id int PRIMARY KEY, v int);
BEGIN; SELECT pg_advisory_xact_lock(1);    -- A, or LOCK TABLE of any other table
ALTER TABLE t ALTER v TYPE numeric;        -- A
INSERT INTO t VALUES (1, 1);               -- B, which is acknowledged
COMMIT;                                    -- A, which succeeds
SELECT * FROM t;                           -- no rows
```

Without the lock, and on 5e2a1ea6, A gets `40001` and the row stays. It shows every time, in any migration that writes no row.

| A's change | What is left |
| --- | --- |
| A rewrite of an empty table: a change of type, a new `serial` column, a dropped primary key, or `place_with` | B's row is gone. |
| An index on an empty table | The index lacks B's row. |
| A CHECK, a foreign key, NOT NULL, a domain's CHECK or ATTACH PARTITION, on an empty table | B's row breaks it. |
| A new partition beside an empty default one | B's row stays in the default partition. |
| Any change that rests on a query, of a table with rows too, such as dropping a column that it has found unused | The change commits although the query no longer holds. |

## The cause

`Locks.GuardAdvisory` calls `Txn.ForgetReads` if the transaction does not write, so that a report under a lock can commit.
It asks `lockEnv.Writes`, which counts only rows and notifications. A change of the catalog is written later, by `Pin.Prepare`.
So the migration commits with none of its reads checked, among them the scan that found the table empty.

## The fix

`Session.onlyReads` now says whether a commit changes nothing, and counts the catalog's lock. The guards of both kinds of advisory lock ask it.
The other steps that write after that guard are loads, garbage and notes for feeds, and each needs that lock or a row.

`TestAMigrationUnderALockSeesARowThatCameMeanwhile` in `sql` fails without the fix, in all twelve forms. The fix costs nothing.
