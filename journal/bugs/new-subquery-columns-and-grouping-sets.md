# Wrong answers about subqueries, grouping sets and BETWEEN

Status: fixed.

**How it showed.** Comparisons with PostgreSQL showed these. Two columns of a subquery that held one value were one key
of grouping sets, and so were `v` and `v::text`. An aggregate's volatile argument ran once for each set. A condition on
a view ran before the view's own WHERE, which may guard it against an error. `t.id` chose the first of two tables called
`t`. `(a, b) BETWEEN ...` gave true or false where a NULL field makes it NULL, and BETWEEN called a volatile operand
only once.

**Cause.** The planner merged expressions that were equal, and pushed conditions down in any order. BETWEEN compared
rows as records.

**Fix.** Such columns stay apart, and so do the calls. A pushed condition comes last, and the name is ambiguous.
Grouping sets over a column and its cast to text are refused with `0A000`.

**Test.** `subquery_columns.sql`, `rows_and_keys.sql` and `volatile_operands.sql` in `sqltest/testdata`.

**Cost.** None.
