# ALTER COLUMN ... TYPE changed what a CHECK or an index meant

Status: fixed.

**How it showed.** When a `numeric` became an `int`, `CHECK (y / 2 > 1)` became a division of integers. When a
`timestamp` became a `timestamptz`, an index on `at::date` came to depend on each writer's zone. When an `int` became a
`bigint`, a partial index on `a << 31 > 0` kept its old entries and hid a row, and a CHECK stayed valid although a row
broke it.

**Cause.** Their text has no implicit casts, and was simply read again. Nothing checked that it still made sense, or was
still IMMUTABLE. A wider type was taken to leave every condition as it was.

**Fix.** The implicit casts are written out first, as PostgreSQL does. The expressions are then checked as at their
creation. A widening rewrites the table if one calls another routine than before, or passes the integer to a function
that may depend on its width. A partition's CHECK is compared with its parent's by meaning, so it need not show the casts.

**Test.** `retyped_definitions.sql` in `sqltest/testdata`.

**Cost.** Such a widening closes the table and rewrites it. Comparisons and arithmetic do not cause that.
