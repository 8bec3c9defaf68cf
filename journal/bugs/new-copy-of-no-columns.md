# A dump with a table of no columns did not load

Status: fixed.

**How it showed.** The schemas of PostgreSQL's regression suite were dumped and loaded again. `pg_dump` sends a `COPY`
also for a table that has no columns, or only generated ones. That failed with `0A000`.

**Cause.** The rows of a COPY are counted by their values.

**Fix.** Each row of such a COPY has one NULL in their place.

**Test.** The script `copy_no_columns.sql`.

**Cost.** None.
