# UC3. `recover` must be repeated for an overtaken half that only one old copy has

Status: fixed. Found by an independent test of the fixes of `recover`. Before [the fix of TQ2](tq2-old-range-outgrows-sound-halves.md), and in release 5e2a1ea6, some such keys stayed silent after a repeat too.

**The promise.** [The manual](../../../docs/operations.md) says that ranges carry on within a minute of `recover`. It does allow a repeat, and no commit is lost by this.

**To repeat it.**

1. Start two nodes in each of five regions. Make a table of 24 rows, and copy the folders of three of the five nodes that have its range.
2. Split it at every fourth row, wait 10 s, and copy the folder of a fourth.
3. Split it at each row, and wait 14 s.
4. Kill the five. Put the four copies back, remove their stamp pages, and start them.
5. Run `regionfast recover --accept-data-loss`.

The halves of step 2 that had stayed on those five nodes give no answer, but for keys that have since moved away. To replace the missing node does not help.
A second `recover` ends it within 20 s. It showed in 2 of 2 runs, and once in a random test. It passed with all copies taken after step 2, and twice with those halves not split again.

**Cause** (read). The half is overtaken, so its one replica is barred. The first range recovers by a bid, so the other three nodes never apply the split, and have no replica of the half.
`hasLostItsPlace` does not count such a node as departed, so the half seems to have a majority, and wins no bid. Its keys are held, so they are no gap either.

**Fix.** A survivor that has neither a replica nor a log of the range says so when it consents. A barred bidder counts it as departed, since only a leader could give it one.
The bid still needs every survivor's consent.

**Test.** `TestAnOverrideRecoversAHalfThatOneOldCopyHas` in `sim` passes in 24 seeds. Without the fix its steps failed in 12 of 12, and there a second `recover` did not help. On real processes every row then answered after one `recover`, in one run.
