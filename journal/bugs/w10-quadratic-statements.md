# W10, W11, W14, W15. Ordinary statements took quadratic time

Status: fixed.

**How it showed.** None of these ended in 5 s, on 50,000 to 100,000 rows: a rolling sum, `(a, b) IN (SELECT ...)`, NOT EXISTS on an
expression through a view, and a loop of `array_append`. Joins on ranges, long NOT IN lists and correlated subqueries over joins or
with an OR were quadratic too.

**Cause.** Each did work for every row that could have been done once.

**Fix.**

| Statement | Now |
| --- | --- |
| A frame whose start moves | The aggregates of the frame's tails are combined with a running one (`exec/window.go`). That needs no inverse, so `min` and `max` gain too. |
| IN or `<> ALL` over a subquery of several columns | It is hashed. Only rows with a NULL are walked. |
| IN, NOT IN or `= ANY` over eight values or more | It is hashed from its second use (`exec/lists.go`). |
| A correlated subquery that no index serves | Its scan, join, LIMIT or WITH query is hashed, by expressions too (`plan/hashed.go`). If a key fails for some row, the table is given up, so that errors stay as they were. |
| A join or a subquery on bounds, or on an OR | Each bucket is narrowed by binary search (`exec/narrow.go`). |
| `array_append`, `\|\|`, and `a[i] :=` at the end | The array has room behind it, and the sums of its sizes (`types/appended.go`). Measuring it cost as much as copying it. |

**Test.** `TestStatementsDoWorkInProportionToTheirRows` in `sql/sqltest` counts evaluations, and `TestAppendedArraysShareNoChanges` in
`sql/types` counts copies. `oracle -reports compare` checks such statements against PostgreSQL.

**Cost.** A sliding frame keeps an accumulator for each of its rows. An appended array of 32 elements or more takes about twice the memory.

**Still quadratic.** Frames with EXCLUDE, and moving frames of float sums, `string_agg` or a user's aggregate, as in PostgreSQL. So is a
loop that assigns to elements within an array, which PostgreSQL does in place, and a correlated subquery whose condition is on the result of an aggregate
or a window.
