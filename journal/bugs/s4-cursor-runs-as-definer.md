# S4. A caller's cursor ran with the rights of a SECURITY DEFINER function

Status: fixed.

**How it showed.** A role declared a cursor, called a definer function that writes, and fetched rows that had been
computed as the function's owner.

**Cause.** A transaction's first write runs its open cursors to their end, with whatever role and settings are then in
force.

**Fix.** A cursor remembers the role and settings with which its client last read it. It gets them back if it runs
inside a routine that has SET or SECURITY DEFINER, or is run to its end under another role.

**Test.** `definers.sql` in `sql/sqltest`.

**Cost.** None.
