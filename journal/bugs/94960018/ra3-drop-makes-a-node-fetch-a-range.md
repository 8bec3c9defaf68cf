# RA3. A DROP makes a returning node fetch the range before it

**Status:** open.

**Who found it.** An independent test of replication and storage.

**How it showed.** While a node was away, one row of a table of 100 MB changed, and the next table was dropped. The node was sent 101 MB, against 1 MB without the DROP. Its rows were right.

**Cause.** By reading, a merge passes the dropped range's mark of a discard to its left neighbour. The mark names no keys, so `Copy.LeadsTo` refuses a partial snapshot of the whole range.

**Test.** `TestACopyOutlastsADiscardOfOtherKeys` in `kv/replica/state` is expected to fail. It shows the cause, and sends no snapshot.
