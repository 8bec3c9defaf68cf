# Q17. `pg_dump` changed the meaning of `interval` and `regclass` defaults

Status: fixed.

**How it showed.** `interval day DEFAULT '30'` was restored as zero. `regclass DEFAULT 'a'` was dumped without its
schema, so its table could not be restored. The default of a function's parameter had the same fault.

**Cause.** The literal was printed as it had been written, and not read as the type that it is assigned to.

**Fix.** It is read as that type, and printed for the search path of the session that asks.

**Test.** `dumped_defaults.sql` in `sql/sqltest`, and `dump_order` in `clients/run.sh`.

**Cost.** None.
