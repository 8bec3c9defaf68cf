# To those who do not wait for it, a lone refresh is two transactions

Status: fixed. `CONCURRENTLY` was [fixed later](5e2a1ea6/kb12-concurrent-refresh.md) than this page was written.

**How it showed.** This is what [V16](v16-lone-refresh-was-not-serializable.md) left. During a refresh a row is inserted, and a reader sees it
beside the old view. The new view lacks the row. So the refresh came before the insert, the insert before the reader, and the reader before the
refresh. With `CONCURRENTLY` the writer can be that reader. Taken as one transaction, such a refresh breaks promise 2.

**Cause.** It reads at a snapshot and commits later, and neither the tables' writers nor the view's readers wait for it.

**Fix.** One of three must give way, and the manual had promised each. We left it open at first, and then chose the first: a plain refresh
closes the view to all its readers. That is what PostgreSQL does, a default should give no wrong answer, and `CONCURRENTLY` keeps the old behaviour.
`pg_dump` and `\d` do not wait.

| Who gives way | What that costs |
| --- | --- |
| The view's readers wait, as under PostgreSQL's plain refresh. | They were promised that they never do. It is no answer for `CONCURRENTLY`, whose point is that they do not. |
| The tables' writers wait. | A report would stop the ledger for as long as it runs. |
| The refresh fails if a table has changed. | It would never end on a busy table. A refresh inside a transaction block does that already. |

It is not enough that only readers of both the view and a table wait. One that reads only the view, after the insert was acknowledged, breaks
the order in real time. In PostgreSQL a refresh with `CONCURRENTLY` has the same anomaly, unless every party is SERIALIZABLE.

**Test.** `TestAReaderOfAViewIsSerializedWithItsRefresh` in `sql`. A test of `CONCURRENTLY` was
expected to fail. `TestARefreshKeepsOutNobodyElse` used to demand that a reader pass a plain refresh, and now demands that of `CONCURRENTLY`.

**What that left.** A refresh with `CONCURRENTLY` that is sent by itself counts as two transactions, each strictly serializable. The view is always the
query's result at one moment after the refresh began.
