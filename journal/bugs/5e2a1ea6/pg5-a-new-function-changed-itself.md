# PG5. A new function that dropped or commented on itself got a false `40001`

Status: fixed. Found by an independent run of PostgreSQL's own test suites.

**How it showed.** No retry helped, and there was no other session.

**Cause.** A routine that was in neither the transaction's catalog nor the committed one counted as changed by another.

**Fix.** One that began while its transaction held the catalog's lock cannot have been.

**Test.** `new_function_changes_itself.sql`, which fails without the fix.

**Cost.** None.
