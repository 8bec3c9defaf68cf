# Two different calls were taken for one

Status: fixed.

**How it showed.** An index on `to_hex(n)` answered for `to_hex(n::bigint)`, and two aggregates of those gave one value.
`SELECT f(), f()` called a volatile set-returning function once. A bare `tableoid` beside a subquery meant an outer table.

**Cause.** Expressions were compared without the casts that leave a value as it is, though these choose the function.
Set-returning calls were always shared. System columns were looked for only in a FROM of one item.

**Fix.** Each follows PostgreSQL.

**Test.** `alike_and_unlike.sql` in `sqltest/testdata`.

**Cost.** None.
