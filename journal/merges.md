# Merging ranges in one entry

Status: in use. This entry dates from 6798956, but for its last section.

**Problem.** Splits for load, and the splits of a dropped table, leave ranges that hold next to nothing. A merge joins two Raft groups, and
either may fail over, move or restart half way.

| Option (by argument; only the last was built) | Largest range that can end | Trouble |
| --- | --- | --- |
| Move both onto the same nodes, and wait until *every* replica has frozen | any | one dead replica stops the merge with the range frozen |
| The same, but a replica that lacks the right's rows takes a snapshot | any | moves the data first anyway; a majority must prove that its copy is complete *and flushed*, across two shards |
| **The merge's entry carries the right's rows** | 1 MiB | larger ranges never merge |

**The choice** (`kv/replica/merge.go`). Raft makes the rows durable, every left replica can apply the entry whatever its node had, and the two ranges need share no
node. The price is that a table which was split for load at 100 MB stays split. Revisit that if such ranges come to outnumber the rest.

We looked again, for a table that deletes have shrunk. A range that stays above 1 MiB costs 8 kB a replica, under 1% of its rows, and no CPU; and the table never has more ranges than at its
largest. That is not worth a second way to merge. But a range that deletes had *emptied* did not merge either, which was [a bug](bugs.md#large-rows-were-never-collected-and-an-emptied-range-never-merged).

- *One decision.* The right freezes for one generation of the left. The left's next descriptor is either the merge or proof that there will be none.
- *Proof must survive a later split at the same key,* after which the spans look just as they did before. So a descriptor names its right neighbour, by an id that is never reused.
- *No transaction straddles a merge.* The right has no records, and the left declines while it has a record of an attempt whose outcome the right holds. An attempt
  that has reached only the left is refused when its second share comes, and is tried again.
- *Asking first* costs a trip, and is not needed for safety. Without it a row of small ranges would all freeze at once, each waiting for the next.
- *No flapping:* both must have been below a sixteenth of the splitting load for two minutes, and the left below half the splitting size.

## What the simulator found

Half of its seeds split and merge throughout their faults. None of these had been foreseen.

| Symptom | Cause | Cure | Test |
| --- | --- | --- | --- |
| A range vanished after a restart | The right's log was dropped at once, but a split in it had not reached the rows' files | A replica applies what it knows to be committed before it is destroyed, and its log goes only after the next flush | `TestMergesSurviveRestartsOfEverything` |
| Two leaseholders for one key | An old disk had the right with itself as only voter. It asks all nodes for newer voters, and after a merge there are none to name | A node that knows that the range has ended does not answer | `TestMergesOutliveAnOldCopyOfTheRightRange` |
| No lease after a power loss | A replica replayed an old merge while a newer range held those keys. Only a leader could send it a snapshot, and it was the leader | It steps down, and any replica may send one (`stall.go`) | `TestMergesSurviveAFaultWhileFrozen` |
| No lease, for ever | Orphans blocked the snapshots that the merged range needed for a majority, and waited for its lease to be published | A snapshot evicts what it supersedes | random runs only |

One planted bug, a merge that drops the right's read high-water mark, changed no result in 100 runs made for it: a late prepare has to fall within a few milliseconds. Its test watches the mark itself.

**Numbers.** Seeds 3,001 to 7,000 made 10,332 merges, and abandoned 2,558 after freezing. On five real processes, with the two minutes cut to 16 s, a dropped table's
201 ranges merged away within 12 s of the first, while 6,546 transfers on its neighbours met no error and took at most 167 ms.

## Comparing replicas

A checksum at a log entry would be the usual way, but the rows' files may be *ahead* of a replica's state, after a restart or part of a snapshot. At a closed timestamp below
every record that does not matter, and it needs no entry. A replica that differs keeps its log and its vote, and drops only its rows, which makes it the same case as one that cannot apply a merge.

Working out what could raise a false alarm showed a real difference: a snapshot adds versions, so a replica that missed a `Discard` kept the dropped rows. The state now says when that last happened.
Every run of the simulator audits, and fails if an audit finds anything.

## Merging larger ranges in place

**Problem, and how we knew.** The ranges that could not merge did come to outnumber the rest. Fifty COPYs of 100,000 rising keys left 151 ranges for 136 MB, since a
transaction splits any range that would get over 32,768 of its keys. 30 TB would have been 33 million ranges. Large deletes added ranges too.

| Option (by argument; only the last was built) | Trouble |
| --- | --- |
| Do not split for a block, and apply it in slices | It leaves the splits of large loads and deletes, and a table that deletes have shrunk. |
| Move the boundary, by splitting off 1 MiB and merging that | It needs nothing new. But all rows go through the log again at about 1 MiB a second for each pair, several times over. |
| Carry more in the entry | An entry of 128 MiB stops a shard on five nodes. |
| **Move to the left's nodes, and leave the rows where they are** | A replica that is away stops the merge. |

The first table above rejected that for two reasons. A dead replica would leave the range frozen: it now thaws after two seconds, and does not freeze while one is known to
be down. And the proof of a flushed copy had to cross two shards: *leftovers*, which were added since for unsafe recoveries, are just such a proof. A frozen replica that is evicted
writes one in the batch that deletes its state, and the left's replica takes the rows only from a leftover that names its merge. So no new state is stored, a crash may come between
any two steps, and an unsafe recovery finds the rows as it finds any leftover's. The decision and the thaw did not change. Small ranges still travel in the entry, which spares them the move.

- *All replicas must answer, and not a majority.* The left commits on any majority, and one node with both the entry and the rows must survive every loss that is promised.
- *They flush, and do not only sync their logs.* A restart would replay the right's log in time, but an eviction waits only 300 ms for that.
- *A snapshot that writes among a leftover's rows first takes the merge's name off it.*
- *Ranges merge in pairs, so 151 take some fifteen rounds.* At one search in 15 s that would be too slow. So for a while after it has gone cold or has merged, a range asks every two seconds.
  A range that has followed its neighbour keeps its coldness through the change of leader, which is told from the equal placement keys.

**Numbers.** On one node the 151 ranges were 2 about four minutes after the last COPY. A table of 620 MB in 43 ranges, of whose rows 95% were deleted, had 2 ranges of 31 MB in all a minute after
`version_retention` had passed. In the simulator, 100 ranges on 15 nodes were down to the bound after 2 min 33 s, of which two minutes are `merge_delay`.
On ten processes in five regions, with `merge_delay` at 20 s, 19 ranges of 22 MB in all became one within a minute. Their rows had the same sum, and 50 payments a second on other tables waited at most 310 ms.

**What it costs.** The right range serves nothing for a flush and about four round trips. Where a region has several nodes, a row moves once for each round in which its range is the right
one: about three times from ranges of 1 MB. The splits of one load could keep their placement key for some tens of megabytes, which would spare most of that. Neither cost has been measured on real
machines.

**A COPY's route.** Every range between a block's first and last key took part in its commit, so a COPY with fewer than eight rows for each range of its table went row by row. The gateway now cuts a block
at the ranges that get no row. Cutting a call takes a step for each span and range, so there are at most 512 pieces. Rows that are more scattered than that are nearly one to a range, and run again as inserts.
