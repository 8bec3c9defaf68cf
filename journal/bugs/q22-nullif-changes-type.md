# Q22. NULLIF of a date and a timestamp returned a timestamp

Status: fixed.

**How it showed.** `nullif(date '2024-01-02', now())` gave a `timestamptz`.

**Cause.** The result was the operand as converted for the comparison. PostgreSQL compares those types without
converting.

**Fix.** A date or a time is converted only for the comparison.

**Test.** `nullif_types.sql` in `sql/sqltest`.

**Cost.** None.
