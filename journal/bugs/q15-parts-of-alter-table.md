# Q15. The parts of one ALTER TABLE ran in the order written

Status: fixed.

**How it showed.** `ADD CONSTRAINT c ..., DROP CONSTRAINT IF EXISTS c` left no constraint. Converting both ends of a
foreign key failed with a false `23503`.

**Cause.** Each part ran to its end, checks included, before the next.

**Fix.** The parts run in PostgreSQL's passes. All changes of type share one rewrite, in which each USING sees the old
row, and the constraints are checked on its result.

**Test.** `sqltest/testdata/alter_passes.sql`.

**Cost.** None.
