# An EXCEPTION block missed a duplicate key, if a trigger of the statement read the table

Status: fixed.

**How it showed.** In a random comparison with PostgreSQL 15. A function inserted two rows under `EXCEPTION WHEN
unique_violation`, into a table whose BEFORE trigger read that table. The first row was a duplicate. The handler did not
run, and the whole transaction failed with `23505`.

**Cause.** A statement's keys are checked late, or when a routine that it calls needs to see its rows. An error that
came to light then was marked so that the routine could not catch it. The mark was never taken off.

**Fix.** The mark names the statement, which takes it off again. It now also keeps the routine from catching a lock's
error that comes from below SQL, after which the key would have gone unchecked. That was read in the code, and not seen.

**Test.** `sqltest/testdata/handlers_around_triggers.sql`.

**Cost.** None.
