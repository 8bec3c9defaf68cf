# `txid_current()` fell after a restore

Status: fixed.

**How it showed.** A table stamped its rows with `txid_current()`. In a restored cluster, new rows had lower numbers than
the old ones, until it had run for as long as its source. A reader that asked for higher numbers missed them.

**Cause.** [The number](k8-txid-current.md) is made of the cluster's time, and a new cluster's time begins anew.

**Fix.** A restore adds the time of its moment to a counter in the catalog, and the number includes that. As in
PostgreSQL, a dump does not carry it, and nor does `restore --table`.

**Test.** `TestTransactionNumbersRiseAcrossARestore` in `server/node`.

**Cost.** One more field in a restored catalog. Numbers fit a `bigint` until all the clusters together have run for 73 years.
