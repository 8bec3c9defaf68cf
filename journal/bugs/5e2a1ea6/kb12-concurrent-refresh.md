# KB12. A refresh with CONCURRENTLY was two transactions

Status: fixed. It was [a known issue](../new-refresh-is-two-transactions.md), and an independent review of those showed it on a real node.

**How it showed.** A writer read the view during the refresh, and saw the old rows. The new view lacked that writer's row. Both committed.

**Cause.** The refresh read at a snapshot and committed later, and nobody waited in between.

**Fix.** It closes the view, as a plain refresh does. The earlier page shows that the view's readers, the tables' writers or the refresh must give way.
We did not let stale readers pass, since they too could see a new row beside the old view.

**Test.** `TestAConcurrentRefreshIsSerializable` in `sql` was the test that was expected to fail. `TestARefreshKeepsOutNobodyElse` demanded that the view's
readers pass a concurrent refresh, which is the bug. It now demands that of the tables' readers and writers.

**Cost.** A new reader of the view waits for the refresh, or gets `40001` if it has locked a row.
