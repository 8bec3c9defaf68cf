# M12. A `pg_lsn` in binary form lost its upper 32 bits

Status: fixed.

**How it showed.** A binary parameter or a binary COPY stored `16/B374D848` as `0/B374D848`.

**Cause.** `receiveInt` took every type that it did not name for one of 32 bits.

**Fix.** It names `pg_lsn`. The other types that it leaves out are OIDs.

**Test.** `binary_lsn.sql` in `sql/sqltest`.

**Cost.** None.
