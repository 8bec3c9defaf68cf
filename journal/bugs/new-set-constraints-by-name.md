# SET CONSTRAINTS followed a name, and not the constraint

Status: fixed.

**How it showed.** A constraint that was renamed or moved went back to its initial timing for the rest of the
transaction, and a new constraint of the same name was deferred unasked.

**Cause.** The transaction remembered a schema and a name.

**Fix.** It remembers the constraint's ID.

**Test.** `constraint_timing.sql` in `sqltest/testdata`.

**Cost.** None.
