# OL6. Questions about privileges named the tables of a closed database

Status: fixed. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed, and why.** The errors of `has_column_privilege` and `has_sequence_privilege` named any OID's table, as G6's fix had left them out.

**Fix.** They and their kin return NULL for another database's object.

**Test.** `TestAnOIDOfAnotherDatabaseNamesNothing`.
