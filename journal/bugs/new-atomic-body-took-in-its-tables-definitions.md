# A table's constraints counted as part of a body that writes it

Status: fixed.

**How it showed.** A procedure with BEGIN ATOMIC wrote a table that had a `CHECK`. Renaming the table then failed with
`0A000`, and dropping the constraint with `2BP01`. With `CASCADE`, the procedure was dropped too.

**Cause.** [The check that a body keeps its meaning](new-atomic-bodies-were-bound-again.md) compared all that planning the
body binds. That includes the constraints, generated columns, defaults and indexes of the tables that it writes.

**Fix.** Only the body's own names count.

**Test.** The script `atomic_bodies_and_definitions.sql`.

**Cost.** None.
