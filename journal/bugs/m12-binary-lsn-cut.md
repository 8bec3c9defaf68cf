# M12. A `pg_lsn` in binary form lost its upper 32 bits

Status: fixed.

**How it showed.** A binary parameter or a binary COPY stored `16/B374D848` as `0/B374D848`.

**Cause.** `receiveInt` took every type that it did not name for one of 32 bits.

**Fix.** It names `pg_lsn`. The other types that it leaves out are OIDs.

One of 2^63 or more is refused, as it is in text: it would compare as a negative number.

**Test.** `binary_lsn.sql` in `sql/sqltest`.

**Cost.** None.
