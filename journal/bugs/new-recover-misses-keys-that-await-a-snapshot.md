# `recover` left keys without a range if a survivor had half a snapshot of them

Status: fixed.

**How it showed.** In simulator seed 150006257, the only survivor had been sent part of a snapshot when the other nodes
were lost. After `recover`, those keys never served again.

**Cause.** The half snapshot held the keys for a minute, so the search for gaps took them for served. The operator's
order lasts a minute too. A replica that had been wiped for a snapshot held its keys for ever.

**Fix.** During that search, a survivor drops a half snapshot from a lost node, and a wiped replica of a lost range.
Neither has rows that could be used.

**Test.** `TestAnOverrideFreesKeysThatWaitForALostNodesSnapshot` in `kv/replica`. The seed passes.

**Cost.** None.
