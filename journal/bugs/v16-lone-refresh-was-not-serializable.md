# V16. A lone REFRESH MATERIALIZED VIEW was not serializable

Status: fixed. This page is about writers. [Readers were made to wait later, and `CONCURRENTLY` is a known issue](new-refresh-is-two-transactions.md).

**How it showed.** A writer read the view during a refresh, and inserted into the table that the view counts. It saw the old view, and the new
view lacked its row.

**Cause.** A refresh that is sent by itself reads at a snapshot in another transaction, and commits later.

**Fix.** Before it takes that snapshot, it closes the view with a pending element, as a migration closes a table. A transaction that reads a
closed view and writes any table, in either order, waits for the refresh, or gets `40001` if it cannot start again. Those that only read, and
writers that do not read the view, go on. `CONCURRENTLY` asks that nobody wait, so it still shows the tables as of its start.

**Wrong guess.** Closing a table is a gentle change, followed by a barrier on its ranges. But a barrier waits only for writes, and these
transactions have only read the view. One could have prepared there, and have reached the other table after the snapshot. So a view is closed
under the catalog's lease, which ends the commits under way. That race was found by reading, and no test has it.

**What it does not do.** A transaction that only reads can see a table's new row beside the old view, and later a new view that lacks the row.
To it, a refresh is two transactions: one reads the tables, and a later one stores the result. Only making readers wait would hide that.

**Test.** `sql/refresh_test.go`, which puts six kinds of writer at each step of a refresh.

**Cost.** A refresh without `CONCURRENTLY` changes the catalog twice, and waits up to 1.5 s for transactions on the older one. A transaction
block that has read the view can get `40001` from the refresh's start, where it used to only from its commit.
