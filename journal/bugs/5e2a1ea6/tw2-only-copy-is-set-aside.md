# TW2. A founder set the only copy of its rows aside

Status: fixed. [Timelines](../../timelines.md) have since replaced the way in which a copy is found out. Found by an independent test of the fixes of old folders and connectors. [The second fix of TL3](tl3-resumed-founder-rejoins.md) brought it, and names the wait as a cost.

**The promise.** [The manual](../../../docs/operations.md) says to start an old copy as usual, and to delete `outgrown-NUMBER` unless the copy has served clients.

**To repeat it.**

1. Put 200,000 rows into a lone node, and copy its folder. Write nothing more.
2. Have two nodes join. `--catch-up-rate 1MiB` stands in for a large database.
3. Four seconds later kill the founder, put the copy back, remove its stamp page, and start it.

Its log says to delete the old data, which has the only copy of the rows. The table's ranges stay unavailable, and `status` says "No data is lost".
After `recover` the table is empty. On fc9ab64e the same steps serve every row. So does a mere reboot of the founder.

**Cause.** `Account.IsOutgrown` goes by members alone. It does not ask whether any other node has been given the ranges.

**Fix.** Each node notes the highest id such that every range has had a copy on that node or a later one (`History.Spread`), and handshakes pass it on.
A folder is outgrown only if that is above all the members that it knows. Otherwise the node keeps its data, and starts again as *behind* (`repair/behind.go`).
A replica that is behind catches up as usual if another voter has a log. If none has, it elects nobody, and `status` says why.
`recover` then picks the best of that replica and the learners. `status` no longer says that no data is lost merely because all nodes answer.

**A first attempt, which failed.** It only kept the data, as 5e2a1ea6 does. The steps above passed, as they read through the founder and write nothing after the copy.
With an update after the copy, the founder silently served the old value. In all of 6 runs the second node still could not read some ranges after 45 s or more,
even with no update. It did the same in 2 of 2 runs of 5e2a1ea6. By reading, the old leader gives out generations and replica ids a second time.

| Other design (by argument) | Why it lost |
| --- | --- |
| Undo the second fix of TL3 | That is the first attempt, and it would reopen TL3 for every cluster. |
| Ask all nodes what they hold, before setting anything aside | With one node down the founder would stay outside, and `recover` would remove it. |
| Have those ranges carry on by themselves | The node knows that commits may be missing, and its current folder may still exist. |
| Set the data aside, and have `recover` import from it | The rows alone lack the end of the log, and the prepared transactions. |

**Tests.** `TestAnOldCopyKeepsTheRangesThatNoOtherNodeHasBeenGiven` in `server/node` has clusters of one and of two, and fails without the fix.
On real processes, four runs with updates and splits after the copy waited, and then served every row through both nodes that we asked, within 15 s of `recover`.

At first simulated nodes noted the spread too, although they have no handshake. That one more sync made `TestSurvivorsOfALossAtThePeakGoOnCommitting` miss its target at its one seed.
It misses at 3 of the seeds 2 to 13 both with and without this fix, so it rests on its seed. Simulated nodes now note nothing.

**Cost.** Those ranges need `recover` even if nothing was written after the copy, since no node can know that. A handshake has a few bytes more.
Until the ranges have spread, [a part of TL3](tl3-resumed-founder-rejoins.md) is open again.
