# Y15. Debezium 3.3 delivered nothing

Status: fixed.

**How it showed.** Debezium 3.3.1 failed before its first snapshot, again and again.

**Cause.** It asks for `pg_current_xact_id()` and casts to `xid8`, and we had neither.

**Fix.** `xid8` is a type, and the function returns the number of `txid_current`. A value from 2^63 on is refused.

**Test.** `xid8.sql` in `sql/sqltest`, and `clients/run.sh debezium`, which now runs 3.3.1.
With the fix reverted, the script fails from its first statement: `0A000 the type xid8 is not supported`.

**Cost.** None.
