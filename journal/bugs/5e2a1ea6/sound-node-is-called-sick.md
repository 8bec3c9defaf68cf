# Short pauses of other nodes made a sound node give up its leases

Status: fixed, but for a small chance. CI found it, when an unrelated change shifted the simulator's schedule. [The fix of KB47](../new-lossy-links.md#kb47-links-that-only-hold-messages-back) brought it.

**How it showed.** `TestShortPausesAndLostPacketsMoveNoLease` failed under its first seed. We took that for an old weakness, until we ran more seeds on more builds.

| Build | Seeds that failed |
| --- | --- |
| 5e2a1ea6 | 0 of 120 |
| 5dd637ad, which passes CI's four | 11 of 120 |
| 0c268581 | 14 of 120 |
| Three breaks in 4 s | 2 of 400 |
| Three breaks in 3 s | 1 of 400 |

**Cause.** A peer's pause and a lost ping each count as a break of that link. Over 12 s those added up to three on most links of a sound node.

**Fix.** A link must have three breaks in 3 s before it counts as slow. The test and its seeds are unchanged.

**Cost.** Links that stall less often than about once a second are not found. Under seed 104, leases still move. The test pauses some node every 1.4 s, and loses 1% of all messages.
