# A generated column got other values than in PostgreSQL when its type changed

Status: fixed.

**How it showed.** An `int` that was generated from `a / 3.0` became a `numeric`, and held 1.33 where PostgreSQL has 1.00.

**Cause.** Every rewrite and every UPDATE computed all generated columns again.

**Fix.** A rewrite converts the stored value. An UPDATE computes it again only if it assigns a column that it reads, fires
a BEFORE trigger, or moves the row to another partition.

**Test.** `generated_and_retyped.sql` in `sqltest/testdata`.

**Cost.** None.
