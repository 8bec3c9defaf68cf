# MN5. No alert fired for an archive or a slot that had been lost

Status: fixed. Found by an independent test of the manual.

**How it showed.** A hold that lapses has no lag, so `RegionfastHistoryHeld` ended just when the history was lost.

**Cause.** No rule named the metrics that count lapsed holds.

**Fix.** `RegionfastHistoryLost` does. `promtool` showed it fire on a real scrape.

**Test.** `TestAnAlertWatchesEachCountOfLapsedHolds` only reads the rules. It fails without the fix.

**Cost.** None.
