# K8. `txid_current()` differed within one transaction

Status: fixed.

**How it showed.** Two entries of one transaction got different ids, so an audit trigger that groups by that id was
silently wrong.

**Cause.** The function returned the present time.

**Fix.** The first call draws a number that the transaction keeps. It is made of the cluster's time and the node's id,
so no two transactions share one.

**Test.** `transaction_ids.sql` in `sql/sqltest`.

**Cost.** The numbers are about 4,000 times as large as before, and still fit a `bigint`.
