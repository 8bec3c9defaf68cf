# UC2. `recover` makes sound nodes remove themselves, and their ranges lose their majority

Status: fixed. Found by an independent test of the fixes of `recover`. Release 5e2a1ea6 does not have it: by reading, c09a6583 brought it.

**The promise.** [The manual](../../../docs/operations.md) says that ranges which have a majority keep it through `recover`, that a range carries on
from its best surviving replica, and that commits are lost only where three of a range's disks are missing or old.

**To repeat it.**

1. Start two nodes in each of five regions. Split a table of twelve rows at each row, and wait until some halves are on each set of five nodes.
2. Copy the folders of four nodes of one set. Put 24 MB into a range of that set.
3. Restart one node of the other set with `--catch-up-rate 1MB`, and begin to decommission the four. After 8 s, three sound nodes have the range as learners, and wait for the slow one.
4. Update the rows whose ranges are on the other set.
5. Kill the first set. Put the four copies back, remove their stamp pages, and start them. The updated rows can still be read, if there is time.
6. Run `regionfast recover --accept-data-loss`.

Within a second, three to five nodes of the other set log "these nodes may have rows that 'regionfast recover' gave up, so they are removed", and exit for good.
The updated rows time out, although none of their five disks has failed. If two of those five were down for step 4, and are started again, a second `recover`
gives the rows as they were before the update. The learners' rows are given up too, although they were on survivors.

It showed in every run with such a move, also on 7500bf99. With two nodes decommissioned, the one learner was removed. A run with no move passed, and so did two on 5e2a1ea6.

**Cause** (read). A learner's log counts for nothing in a poll (`onlyLearns`), since a majority of voters had whatever it has applied. After a waiver that no longer holds.
Its descriptor even explains the later generations, so the range is not overtaken. The old voters elect a leader, and leap in term. That adds the same learners again, under the same ids,
and `Shard.Contradicts` takes each for a missing node that has come back.

**Fix.** A learner now tells a poll the last entry that it knows to be committed. If no voter has that, the range is overtaken, and recovers by a bid (`repair/behind.go`).
The learner's log wins that, so its commits are kept too. Nor does a learner's log explain a later descriptor any more, since no election would keep it.

**Test.** `TestAnOverrideCarriesOnFromALearnerThatIsAheadOfTheVoters` in `sim` failed in 8 seeds of 8 without the fix. On real processes the steps above then removed no node and kept the updated rows, in 2 runs of 2.
