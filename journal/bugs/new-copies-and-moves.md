# Copies of indexes had other names, and a temporary table could be made permanent

Status: fixed.

**How it showed.** A partition's or LIKE's copy of an index with INCLUDE had another name than in PostgreSQL, so a
migration that named it failed. A new partition's copy of a CHECK stayed NOT VALID. `SET SCHEMA` moved a table into or
out of a temporary schema, and `OWNED BY` accepted a table of another schema. An owned sequence could be moved away from
its table, and a dump of that would not load.

**Cause.** Oversights, found by comparing random migrations with PostgreSQL.

**Fix.** Each is as in PostgreSQL.

**Test.** `copies_and_moves.sql` in `sqltest/testdata`.

**Cost.** None.
