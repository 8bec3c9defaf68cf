# USING and IN chose other types than PostgreSQL's, and a recursive term could not join an aggregate

Status: fixed.

**How it showed.** An inner join `USING` an integer and a numeric showed `1` where PostgreSQL shows `1.00`. For a `real`,
`x IN (0.1, 0.2, y)` was false where PostgreSQL says true. `(a, b) IN (record)` failed with `42601`, and a recursive term
that joined a subquery or a view with an aggregate failed with `42P19`.

**Cause.** USING always showed the left column. One column in an IN list kept all its items from their common type. The
test for aggregates looked at everything below the recursive term.

**Fix.** Each follows PostgreSQL's rule.

**Test.** `lists_and_using.sql` in `sqltest/testdata`.

**Cost.** None.
