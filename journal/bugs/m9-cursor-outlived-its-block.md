# M9. A cursor outlived the EXCEPTION block that opened it

Status: fixed.

**How it showed.** After one lap of a loop had failed, every later OPEN failed with `42P03`.

**Cause.** Only ROLLBACK TO SAVEPOINT closed portals.

**Fix.** Portals are numbered, and a block that is rolled back closes those that were made in it.

**Test.** `sqltest/testdata/block_ends.sql`.

**Cost.** None.
