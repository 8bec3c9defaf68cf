# OL8. Temporary tables still filled the audit log

Status: fixed. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed, and why.** A role with no grant added 97 MB by TRUNCATE, CREATE TRIGGER and audited writes, which MN6's fix had left out.

**Fix.** On temporary tables these now come out of its share for schema changes, and are then counted.

**Test.** `TestTemporaryTablesCannotFillTheAuditLog`.
