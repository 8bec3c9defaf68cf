# A stop just above the stated limit went unnoticed

Status: fixed.

**How it showed.** A simulated node, 47.5 ms from the nearest other time server, stood still with its clock for 55 ms. The
guarantees let it miss 52.5 ms. Two seconds later its `Latest` was still 5 ms below what was past.

**Cause.** The node takes a reply's way back for half of the quickest round trip. A poll that spans the stop lowers that trip
by a sixteenth. This, jitter and drift all added to the margin of 5 ms.

**Fix.** It takes five eighths of the trip.

**Test.** `TestAFrozenNodeNoticesTheShortestPauseThatItMust` in `sim`.

**Cost.** A link that becomes about 1.6 times as quick as it has ever been now raises a false alarm, where that took twice as
quick. The node then has no time for one round trip.

**Wrong guesses.** The stated limit was taken from the margin alone, and the simulator excused any stop of up to 80 ms.

[A second reading](ruled-out/attacks-on-the-later-fixes.md) found no fault in this fix.
