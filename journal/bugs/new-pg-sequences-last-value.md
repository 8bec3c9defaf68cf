# pg_sequences.last_value was always NULL

Status: fixed.

**How it showed.** A monitor that watches for sequences running out saw none that had been used. The guide admitted it.

**Cause.** The table was computed from the catalog, which has no positions.

**Fix.** It is a view that calls `pg_sequence_last_value`.

**Test.** `sequence_last_value.sql` in `sql/sqltest`.

**Cost.** A query of `pg_sequences` may make a trip for each sequence.
