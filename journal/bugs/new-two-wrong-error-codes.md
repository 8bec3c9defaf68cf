# NULL on a partition's column was refused, and a time's AT TIME ZONE had the wrong code

Status: fixed.

**How it showed.** `CREATE TABLE p1 PARTITION OF p (id NULL)` failed with `42601` if the parent's column was NOT NULL.
`time AT TIME ZONE` failed with `42883`.

**Cause.** The parent's NOT NULL was taken for the partition's own clause. The second needs `time with time zone`.

**Fix.** The first is accepted and the column stays NOT NULL, as in PostgreSQL. The second fails with `0A000`.

**Test.** `sqltest/testdata/partition_null.sql`, and `TestATimeAtATimeZoneIsRefusedAsUnsupported` in `sql/sqltest`.

**Cost.** None.
