# Q24. Documented differences that changed the result of ordinary SQL

Status: fixed.

**How it showed.** A body with BEGIN ATOMIC read a new table of the old name after a rename. `CREATE TEMP TABLE` made
deferred constraints come due, so a valid transaction failed with `23503`. (The other three are K8, K9 and K12.)

**Cause.** Such a body was kept as text, and nothing followed renames in it. Deferred checks hold the definitions of
their tables, so all were made before any schema change.

**Fix.** The text follows its tables, functions and types through renames, and they cannot be dropped without CASCADE.
Renaming a column that it names is refused with `0A000`. Deferred checks wait unless the statement may change the table
written.

**Test.** `atomic_bodies.sql` and `deferred_past_changes.sql` in `sqltest/testdata`.

**Cost.** A routine has a new flag in the catalog, which older versions ignore. Routines made by those lack it until
they are made again.
