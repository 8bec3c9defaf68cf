# A node that joined just after `recover` left some keys unavailable

Status: fixed. We found it when we tried [the fix of TQ2](tq2-old-range-outgrows-sound-halves.md) on real processes. By reading, release 5e2a1ea6 has it too.

**How it showed.** The missing node was replaced 15 s after `recover`, and three ranges stayed unavailable. In the simulator, keys with no surviving replica never got a range if a node joined first.

**Cause.** The search for gaps stops while a missing node is back, since that may have the keys. The order named only the survivors, so a new node counted as a missing one that was back.
By reading, one that had been admitted and had yet to start would have been removed with the missing nodes.

**Fix.** The order also names the missing nodes. Any other member has joined since, and is asked which keys it holds, as a survivor is (`repair/gaps.go`).
It does not obey the order, since nobody asks its consent to a bid. We first advised in the manual to add no node in that minute, and have taken that out.

**Cost.** The order is a few bytes longer. Each node that joins puts the filling off by a round of three seconds. If it dies in that minute the command must be repeated, as for a survivor.

**Test.** `TestAnOverrideFillsGapsThoughANodeJoins` in `sim` failed without the fix.
