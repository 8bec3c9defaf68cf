# Some short lists made plans that were huge, deep or endless

Status: fixed.

**How it showed.** An UPDATE that set forty members of a document, as in `SET j['a']['k1'] = ..., j['a']['k2'] = ...`, never
finished planning. Nor did one that set fields of forty elements of an array. A role with no privileges sent
`SELECT ROW(t.*, t.*, ...)` over a subquery of 1,600 columns, which filled the node's memory and ignored
`statement_timeout`. Thousands of subscripts in a SET, or of windows that each name the one before, ignored it too.

**Cause.** An assignment to a part of a part mentioned the earlier assignments twice, so each one doubled the plan. The
planner counted a star or a whole row as one expression, however many columns it stood for. And it bounded the depth of
the text, but subscripts, assignments and the items of a comparison of rows are flat there, and nested in the plan.

**Fix.** The earlier assignments are computed once. Stars and rows count for each of their columns. A `ROW` may have 1,664
entries, as in PostgreSQL. Each item of those lists counts as a level of nesting.

**Test.** `TestAValueDoesNotDoubleWithEachPartThatIsSet` and `TestHostileStatementsAreRefused` in `sql`.

**Cost.** A statement with about 10,000 subscripts in a row, or in one SET list, fails with `54001`.
