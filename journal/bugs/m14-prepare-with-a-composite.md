# M14. PREPARE with a parameter of a composite type failed

Status: fixed.

**How it showed.** It failed with `42804`.

**Cause.** The parameter was declared as `record`, and not as the type that was named.

**Fix.** It is declared as that type.

**Test.** `prepare_with_a_composite.sql` in `sql/sqltest`.

**Cost.** None.
