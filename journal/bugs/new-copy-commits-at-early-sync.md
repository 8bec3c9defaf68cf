# COPY in the extended protocol committed before the client's Sync

Status: fixed.

**How it showed.** A client sent Execute of `COPY FROM STDIN`, a Sync, the data, another statement that failed, and a
Sync. PostgreSQL rolls it all back. We committed the COPY, and what came before it, at the end of the data. So we did if
the client hung up there. libpq sends its second Sync right after the data, and was not affected.

**Cause.** The first Sync counts for nothing in PostgreSQL. We ran it in place of the second, and dropped that.

**Fix.** The session passes over a Sync in a batch that has asked for a COPY's data.

**Test.** `sqltest/testdata/sync_before_copy_data.sql`.

**Cost.** None. Such a COPY was never a one-shot transaction.
