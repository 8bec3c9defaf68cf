# K18. Time stopped although three regions of five were up

Status: fixed.

**How it showed.** A region was away for 45 s. Just as it came back two others were cut off, and nothing was served.

**Cause.** After 30 s its seat of time moved to another region, which then had two.

**Fix.** A failed holder's seat never moves to where the seats would be more crowded. It stays in a dead region until
that returns or is removed.

**Test.** `TestAnyThreeRegionsKeepTime` in `sim`. `TestALostRegionsSlotStays` in `cluster/clock` replaces a test that
demanded the move.

**Cost.** Availability: while a region is down, time no longer survives two more of its servers dying within seconds of
each other, in different regions. One at a time they are still replaced within their regions.
