# GROUP BY tableoid gave NULL, windows disagreed about ties, and a function in FROM ran too often

Status: fixed.

**How it showed.**

- `SELECT tableoid::regclass, count(*) ... GROUP BY 1` showed NULL, unless the table was partitioned.
- Two windows with the same ORDER BY saw ties in different orders, if a third came between them. PostgreSQL's manual
  promises the same order.
- A volatile function in the FROM of a subquery, or of a recursive term, was called again for each outer row.
- Some grouped queries over `FULL JOIN ... USING` or a join with an alias failed with `42803`, and a view with
  `(least(...))[1]` with `0A000`.

**Cause.** The ranges did the grouping, and do not send a table's ID. Windows were sorted in the order of their mention.
A function's result was not kept. A merged column hid the columns that it is made of.

**Fix.** The gateway groups by `tableoid`. Such windows run one after the other. A call whose arguments read no row is
made once in a statement. A merged column stands for its expression.

**Test.** `grouping_and_windows.sql` in `sqltest/testdata`.

**Cost.** The rows of such a call count as the statement's memory until it ends.
