# V4. A region that stopped with its clocks read stale rows by default

Status: fixed. A review found it on fifteen real nodes, as [KB10](../5e2a1ea6/kb10-three-machines-stop-at-once.md).

**How it showed.** The three machines of a region stopped together, and woke cut off. All six reads there missed an acknowledged commit.

**Cause.** They were each other's witnesses. The cure was an option, which was off for its cost.

**Fix.** [A witness in another region is the default](../../witness-in-another-region.md#it-becomes-the-default).

**Cost.** Each transaction waits for a trip to the nearest other region before its first read. That page has the figures.

**Tests.** `TestARegionThatStandsStillReadsWhatWasCommittedMeanwhileWithAWitnessAbroad` and `TestEveryRegionOfEveryShapeStandsStillUnderLoad` in `sim`.
