# One open transaction could hold all of a node's memory for transactions

Status: fixed.

**How it showed.** Found beside K29. An idle transaction that had written nearly the node's limit made others'
transactions of over 256 KiB there fail with `53200`.

**Cause.** That memory, which package `txn` counts apart from the statements', was first come, first served.

**Fix.** A transaction that finds no room asks its session (`kv.Holder`), which stops a far larger holder by the rule of
K29. The locks and the commits that a leaseholder holds for other nodes are still first come, first served.

**Test.** `TestAHolderMayMakeRoomForItsTransaction` in `kv/txn`, and
`TestOneSessionCannotTakeAllTheMemoryForTransactions` in `sql`.

**Cost.** A transaction with most of that memory can now be stopped for a smaller one, unless it is committing.
