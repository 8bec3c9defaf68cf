# Bugs

Each bug that was found in code which we had taken for right: how it showed, why, the cure, and the test that keeps it out.
[A table](outside-test-faults.md) shows how the tests for the faults of eb4638d were seen to fail on that commit.

## A range was left with four voters

**Symptom.** In the simulator, a range of five nodes in four regions lost two disks and never came back. **Cause.** A node that had been dead for long was
dropped from the targets although no other could replace it; the disks went before it had been made a voter again. **A wrong guess** was `Step`, which did
have the same fault while it waited for an unreachable target, but mending that left the seed failing. **Fix.** Neither lowers the number of voters now.
**Tests.** `TestDeadNodeStaysIfNoneCanReplaceIt`, and `TestMovesEndAtTheTargetsAndNeverLoseARegion` counts voters.

**Symptom.** In the simulator, a range that lost two disks never came back. **Cause.** With fewer regions than replicas, the new fifth replica was in
another region than the old one; while its node was unreachable, `Step` dropped the old voter anyway, because that region had another. **Fix.** An old voter
stays until the count is made up. **Test.** `TestMovesEndAtTheTargetsAndNeverLoseARegion` now also counts voters.

## Found by the simulator

The tests are in `internal/sim/regression_test.go` unless it says otherwise, and `planted_test.go` puts each of those bugs back to show
that its test notices.

### Wrong answers

**A copy of the founder's folder started a second history.** Rows vanished; a leader with 18 entries led followers with 89.
*Cause:* the copy was from when the range had one voter. In recovery, it polled all the other voters, which was none, trusted itself and won alone.
*Fix:* a replica that knows of two voters or fewer polls every node. A copy that knows of no other node
[waits for its `--join`](bugs/r3-early-copies-serve-alone.md). *Test:* `TestACopyFromWhenTheFounderWasAloneDoesNotLead`.

**A blind write dropped the conditions of an earlier change.** A transaction was told that it had debited a row which did not exist.
*Cause:* after a change and then a `Put` of one key, the prepare carried only the write. *Fix:* a write carries the tests too.
*Test:* `TestABlindWriteKeepsTheConditionsOfAnEarlierChange`.

**An add was declined for a row that was there.** *Cause:* it had waited longer than versions are kept, and was then judged on the row as of
its own timestamp, which had been collected. Reads check the GC threshold; locks did not. *Fix:* it is judged as of the range's mark instead.
*Test:* `TestALongWaitIsNotDeclinedOnACollectedRow`.

**A read-only transaction committed a mixed state.** It saw a row in a scan and `UPDATE 0` for it. *Cause:* a lock on that row failed to move
the snapshot up, the client went on from a savepoint, and the commit took the row for locked and so for sound. *Fix:* such a commit moves the
snapshot up first, or fails. *Test:* `TestAReadOnlyCommitNoticesAFailedLock`.

**A `Get` lost a row that a scan of the same snapshot had shown.** *Cause:* a change had found no row in between, and the `Get` took its word. The commit would have
failed, but the client had seen a mixed state. *Fix:* it reads the snapshot, and fails if the two disagree. *Test:* `TestAGetAfterADeclineReadsTheSnapshot`.

**A retry was declined because of its own first attempt.** *Cause:* a decline is shown only after the idempotency key has been read again, but it was
remembered before. That check failed, the client went on from a savepoint, and its next change was declined from memory. *Fix:* it is remembered after the check.
*Test:* `TestADeclineIsNotKeptIfTheKeyWasUsed`.

### Ranges that stayed down

**After a loss of power, replicas polled nodes that had left the range.** *Cause:* they took the voters from the last checkpoint, though their
logs held later changes. By argument it was unsafe too: the voters who mattered were never asked. *Fix:* asker and answerers take the newest
members from their logs. *Test:* `TestRangesThatMovedSinceTheCheckpointOutliveABlackout`.

**A floor that no log reached.** *Cause:* a poll saw an entry that was never committed, its only holder then lost it, and nobody could be elected.
Answers passed floors on, so a new poll would not have helped. *Fix:* answers tell only of logs, and a replica that is below its floor and keeps
finding no leader polls again. *Test:* `TestAFloorThatNoLogReachesIsLowered`.

**A voter that had missed a split could not vote.** *Cause:* it got the left half by snapshot, so it never started the right half, and only a
leader sent snapshots. With the leader dead, a live majority elected nobody. *Fix:* a candidate sends one.
*Test:* `TestAVoterThatMissedASplitIsStartedWithoutALeader`.

**The best log was on a node without the rows.** *Cause:* in a copy of a running node's folder the rows were older than the log. The replica was
dropped, yet its log set the others' floor. *Fix:* it asks whoever polls it for a snapshot. *Test:* `TestAReplicaWithTheBestLogAndNoRowsGetsASnapshot`.

**A handover to a new voter was ignored.** *Cause:* the transferee had not heard that its promotion had committed, and Raft lets no learner campaign.
*Fix:* the handover carries the commit index. *Test:* `TestAHandoverToANewVoterCompletes`.

**A stalled handover was never given up.** *Cause:* an earlier visit replaced the timer, and asked for no other. The range had a leader, bound
followers and no lease, for ever. *Fix:* a handover counts as unfinished work. *Test:* `TestAStalledHandoverIsGivenUp`.

**A range took no write for over 10 s after a region was lost.** *Cause:* an abort was lost with the old leader, and the record's age was counted
from each new lease, which the blocked clients' retries kept moving. *Fix:* the age is the record's own. The slowest recovery fell from over 10 s
(739 losses) to 5.2 s (1,115). *Test:* `TestARecordIsRecoveredThoughItsLeaseKeepsMoving`.

**A learner's log set a floor.** *Cause:* the fix for the founder's copy made a lone voter poll its learners, which can hold entries that the voter never synced, and cannot
campaign. *Fix:* a replica that is a learner, as far as it knows what has committed, reports no log. That at first missed one whose own log drops it.
*Tests:* `TestALearnersLogSetsNoFloor`, and `TestAReplicaThatItsLogDropsSetsNoFloor` in `internal/kv/replica`.

**A lease changed hands six times a second, for ever.** *Cause:* a follower held a lagging candidate's request, voted for a transferee, then took the old request
up and campaigned because its own log was better. The winner handed the lease home again. *Fix:* a request for a term that has begun starts nothing.
*Test:* `TestAHeldRequestDoesNotUpsetAHandover`.

**The only replica that could win never campaigned again.** *Cause:* its turn came while its disk was stalled, and the stall ended before anything that
wakes replicas had noticed it. *Fix:* a stalled replica looks again. *Test:* `TestAReplicaWhoseTurnComesInAStallLooksAgain` in `internal/kv/replica`.

### Stalls that took tens of thousands of seeds

Each showed between once and four times in some 250,000 seeds. The tests are in `internal/sim/stalls_test.go` unless it says otherwise.

**With three regions, the loss of one while a slot of time was on the move stopped the cluster.** *Cause:* the region held two slots, and the moving
one could vouch for its history only once it had heard three others run. *Fix:* its last holder answers for that ([time](two-lost-disks.md)).
*Test:* `TestTwoSlotsAreLostWhileAThirdMoves` in `internal/cluster/clock`.

**Time waited for a node that was decommissioned.** *Cause:* a cold start may need every member, and the removal had been reported before any node
had synced its membership table. *Fix:* a change of the membership table starts a sync, and the command waits until three nodes have it. A node that is asked to remove
itself cannot wait, as nobody talks to it any more. *Test:* `TestARemovalOutlivesABlackout`.

**Time waited for a node that was waiting to join.** *Cause:* its admission had committed, the answer was lost, and a blackout followed. The cold start
needed the new member, and asking again needed a transaction. *Fix:* the membership table has each member's token, so any node can repeat the answer.
*Test:* `TestAnApplicantThatMissedItsAnswerJoinsWithoutTime`.

**A follower stayed bound to a leader that had restarted.** *Cause:* a late append of the old run bound it under the support given to the new one, which knew
of no lease to release. *Fix:* a promise is made only to the run that has the support. *Test:* `TestALateAppendBindsNobodyToTheNextRun`.

**The best log refused every snapshot.** *Cause:* its rows were lost, and it had been cut at an entry that only it knew to be committed, so the others'
snapshots stopped one short of it. *Fix:* the request says where the log starts, which proves that commit.
*Test:* `TestASnapshotReachesALogThatWasCutAtAnUnannouncedCommit`.

**A range that had been merged away kept its successor from a majority.** *Cause:* after a merge and a new split at the same key, a node that had missed
both asked for no snapshot, as it expected the range that held the key to split. *Fix:* it asks if both start there, since one of them must have ended.
*Test:* `TestAnEndedRangeMakesWayForOneWithTheSameStart`.

**A learner stayed empty for a minute.** *Cause:* its keys were held by half a snapshot of another range, which had since dropped that node.
*Fix:* such a snapshot goes as soon as the directory shows it. *Test:* `TestAnAbandonedSnapshotGivesItsKeysBack`.

**A restart brought the old voters back.** *Cause:* followers had heard that a joint configuration was over, but stored no commit index. After a restart
they needed the founder's vote again, and it was gone. *Fix:* that commit is stored and synced. *Test:* `TestARestartDoesNotBringTheOldVotersBack`.

**A range went down to three voters, and then lost two disks.** *Cause:* with three regions and several nodes dead for long, placement chose a third
node of one region in place of a dead one, and then cut the lopsided list back to three. *Fix:* no region is offered more than two, so the dead replica stays.
*Test:* `TestDeadNodesNeverLowerTheNumberOfTargets` in `internal/cluster/placement`.

**Two replicas in recovery waited for a leader that waited for them.** *Cause:* each call of the leader put their poll off, but it could not commit the entry that would
vouch for them: its third replica needed a snapshot from after a split that the leader had yet to apply. *Fix:* a poll is put off for five seconds at most.
*Test:* `TestALeaderThatCannotVouchDoesNotPutThePollOffForEver` in `internal/kv/replica`.

**A majority was up, and waited for a split that it could not know had committed.** The same with those two down, or in three regions with one lost, which broke promise 3.
*Cause:* only the dead leader knew of the commit. One survivor had the split in its log; the other had only the right half, and so refused every snapshot of the whole.
*Fix:* a refusal names the range that is in the way. Each proposal draws new ids, so an entry that starts
that range is committed. We thought that a leader needed no rule of its own, as it steps down.
That was wrong: see "A leader fed a follower for ever" below.
*Tests:* `TestARefusedSnapshotProvesASplit`, `TestARefusedSnapshotDoesNotStallALeader`.

**Not a bug: "counts on a node that is free to vote".** In an outage, one node had time for less than the 50 ms between two of the simulator's looks, and
rightly let its promise lapse. The check now knows every timestamp that any node has seen as past.

## Found by review, and then taught to the simulator

The simulator had missed these, so each became a new kind of statement or a new check.

| Bug | Test |
| --- | --- |
| Installing a snapshot dropped the follower's promise to its leader | `TestASnapshotKeepsAFollowersPromise` |
| A `Get` and a change of one key in one call lost the write | `TestAGetBesideAChangeLosesNoWrite` |
| After a failed lock, the next statement saw a mixed state | `TestAFailedLockLeavesNoMixedState` |

## A lock missed a deletion that had been collected

**Symptom.** A transaction that outlived the retention committed having seen one row as of its snapshot and another, deleted since, as gone.
**Cause.** A lock pulls the snapshot up if its row is newer; once the deletion's marker was collected, the row looked as if it had never been there.
**Fix.** A missing row counts as written at the GC threshold, so such a snapshot moves, and fails as too old.
**Test.** `TestALockNoticesACollectedDeletion`.

## A new cluster called itself settled before it could lose its founder

**Symptom.** Killing the first node a few seconds after `init` stopped the cluster until that node came back, although every range was healthy.
**Cause.** Ranges reach five replicas in a second, but the five time slots take up to nine to leave the founder. **Fix.** No SQL is served, and `init` does not
return, until they have ([why](two-lost-disks.md)). **Test.** `TestReleases` kills the founder as soon as `init` returns, and as soon as a write is acknowledged.

## Two lost disks that needed an operator

The simulator had been taught to force recovery in the first two. [The reasoning](two-lost-disks.md) has an entry of its own.

| Symptom | Cause | Test |
| --- | --- | --- |
| Time stopped after two wipes | a third slot was on the move, and a restart undid its merge payload | `TestTwoHoldersAreLostWhileAThirdSlotMoves` in `internal/cluster/clock` |
| A range had no majority after two wipes | a new replica was in recovery for a reboot before its birth | `TestAReplicaBornAfterARebootIsNotInDoubt` |
| Time stopped after two wipes in two regions | the smaller region's one node kept two slots | `TestFiveNodesInTwoRegionsKeepASlotEach` in `internal/cluster/clock` |
| A range that had just moved elected nobody after two wipes (1 seed in 10,000 of wipes) | the old voters knew that they were learners and had the longer logs; the new ones did not, and asked for their votes. A learner now tells a candidate what has committed | `TestALearnerTellsACandidateWhatHasCommitted` in `internal/kv/replica` |
| The cure for the second left a new half in recovery (4 seeds in 11,000) | it split while time had stopped, and so had no date of birth. It now takes the last time that its shard saw | `TestARangeThatSplitsWhileTimeHasStoppedHasABirth` in `internal/kv/replica` |
| None yet; by reading | a node could be given a slot while it alone had another's past | `TestANodeGetsNoSlotWhileItsLastIsOnItsWay` in `internal/cluster/clock` |

## A damaged block of megabytes hung the node for minutes

**Cause.** Before Pebble reports a bad checksum it looks for the flipped bit, with up to 330,000 checksums of the whole block, and it has no switch for that. A large row, or the
state of a range with a large transaction, is one block. The test had been changed to avoid such blocks. **Fix.** The store checks blocks from 16 KiB up as they are read, before Pebble does.
Cutting values into pieces would have touched every reader, and a watchdog cannot tell the search from a slow disk.
**Tests.** `TestADamagedBlockOfMegabytesIsReportedWithoutASearch` in `internal/disk/mvcc`, and `TestReleases` on a real process.

## A bridge partition blocked hot rows, and a dead gateway's outcomes stayed for good

See [detours](detours.md) and [commit](commit.md). **Tests.** `TestABridgeHoldsUpNoGateway`; and every run of the simulator now ends by demanding that no outcome is left, with `sweep_test.go` for dropping one too soon.

## Found by reading

Two reviews of the range layer, by people who had not written it, found these. None had shown in a run. The tests of those that are not named above
are in `internal/kv/replica/regression_test.go`, which puts a shard in the state by hand, and `planted_test.go` beside it puts each bug back.

| Fault | Fix |
| --- | --- |
| Installing a snapshot threw the follower's promise away, so two leases could overlap | the promise is carried over |
| A replica that led kept an earlier leader's stream of closed timestamps, and could later read stale without bound | a new leader drops it |
| A Get and a Change of one key in one call committed as a plain read | the Get waits for the next trip; `Txn.part` asserts it |
| After a failed lock and ROLLBACK TO SAVEPOINT, a reader could commit a mixed state | the snapshot follows the newest row ever locked |
| Followers that missed a handover stayed bound to a removed leader | releases go on; a later term in the directory releases too |
| A snapshot that broke off silenced its learner for a minute, or for good | it goes on saying that it is missing |
| A split's new half raced with its snapshot, leaving two replicas on one log | the half yields; `shard.open` asserts it |
| An override could commit a merge whose other half it seized unfrozen | it stops before a merge that is not known to be committed |
| Scans queued for over 2 s were sent again, and all then failed | an overdue scan answers with what it has |
| A snapshot from a node with no time yet carried no GC threshold | the receiver works one out |

## Elections that fed on themselves

**Symptom.** With five nodes and 60,000 ranges held to two shared cores, a node that had won a dead region's leases lost them all again. Three earlier runs on
starved machines never finished, probably for the same reason. **Likely cause.** Long turns made the node call itself stalled, and made new leaders give up before their followers'
answers had been looked at; each step down was another election. **Change.** A turn makes at most 256 visits, patience grows with the length of turns, and a leader that a
majority has acknowledged waits three times as long. **Test.** `TestANewLeaderIsMorePatientWhereTurnsAreLong`. **Result.** That alone did not cure it: see [overload](overload.md) and [failover](failover.md). With five nodes, the relay and the load on four cores, the build
before had not recovered after a minute; this one did, with waits of up to 41 s. On two and on three cores neither had. Taking over 12,000 leases costs each node some seconds of CPU.

## An index built online kept entries for balances that were gone

**Symptom.** Found by an outside check of a running cluster. After `CREATE INDEX` on a column that transfers were changing, a query through the index
returned more rows than the table had: in 3 builds of 8, with no fault at all. **Wrong guesses** were the schema barrier, a cached plan and the takeover of a build.
**Cause.** The backfill holds each row to the values that it scanned, with a `kv.Change` that only tests. If that was declined, it indexed the row that came
back instead. But a declined change binds its transaction only to the reason ("the balance is not 7"), not to the row ("it is 8"). A writer then moved the
row to 9 and deleted the entry for 8, and the backfill committed that entry again. The tests of SQL could not see it, because `memkv` was stricter than a
cluster and rechecked the whole row. **Fix.** The backfill locks a row whose change is declined, as `UPDATE` always has, and `memkv` now keeps only the
reason. `ADD UNIQUE` shares the backfill and the fix. No other schema change uses a `kv.Change` that tests: constraints are checked at a snapshot after their
schema barrier, and rewrites and drops are one transaction. **Test.** `TestAnIndexHasOneEntryForARowThatNeverStopsChanging`, in `internal/sql`.

## Old versions stayed for twice the retention

**Symptom.** An outside check saw the rows' folder still growing in a straight line 12 minutes into steady updates, with a retention of 5. **Cause.** A range asked for its
next collection only when the last was done, and each waits a whole retention; so the first found almost nothing old enough. **Fix.** It asks five times in a retention.
**Test.** `TestOldVersionsGoSoonAfterTheirRetention`.

## Memory swung by hundreds of megabytes under steady updates

**Cause.** Compactions held 64 times the size of the old versions that they wrote. **Fix.** Old versions stay [beside the new](storage-tuning.md#old-versions-beside-the-new).
**Test.** `TestWritingOldVersionsTakesLittleMemory` in `internal/disk/mvcc`.

## A moving time slot trusted silent witnesses

Found by reading, never seen. A silent time server could vouch for a new tenure, then restart from an older disk into a cold start and forget it, which could leave two
clocks running. There are no such witnesses now: all who answer for a slot store the new clock epoch first. **Test.** `TestAMovingSlotCountsOnlyWithAllWhoMayHaveKeptIt`.

## A unique index was built, and reported as failed

**Symptom.** Found from outside: a gateway paused for ten seconds during CREATE UNIQUE INDEX then said `23505`, although the index was there and right. **Cause.** Another node had
taken the build over and finished it; to the first, the finished index's entries looked like duplicates. **Fix.** A builder stops once the index is published.
**Test.** `TestABuilderThatWasOvertakenSucceeds`.

## A follower stayed bound to a leader that had long been replaced

**Symptom.** One seed in 100,000 (4,002,059 at 2381fed): after two wipes a range never elected anyone. **Cause.** A follower had missed a handover and the move that followed. The old leader was gone
from the range, so released nobody, and the new one was wiped before the follower's directory had heard of it. **Fix.** An entry of a later term in a candidate's log proves as much as the directory does. **Test.** `TestALaterLeaderReleasesAFollower` in `internal/kv/replica`.

## A role with TRUNCATE could hold up every schema change

Found by reading. `BEGIN; TRUNCATE t` takes the catalog's lock, and a role that left the transaction open kept it, even from its own REVOKE. **Fix.** Only a superuser
keeps that lock beyond one statement. **Test.** `TestARoleThatMayTruncateCannotKeepTheCatalogLocked`.

## Stored constraints and views lost their brackets

**Symptom.** Found by comparing with PostgreSQL: a column generated as `(a OR b) IS NULL` held the values of `a OR b IS NULL`. CHECKs, partial indexes, views and their dumps could change
likewise. **Cause.** The catalog keeps them as text, and the parser library's way back from a tree leaves out brackets that matter. **Fix.** `parse.Text` parses its own text again, brackets every
operand if the tree differs, and refuses if it still does. Definitions stored before this keep the wrong text. **Test.** `sqltest/testdata/definitions.sql`.

## A time in a definition was read in each session's zone

**Symptom.** With `CREATE UNIQUE INDEX ... WHERE at >= '2021-01-01'`, a session in Tokyo indexed other rows than one in UTC, so the index stopped matching its table. CHECKs, defaults and views shifted
too. **Cause.** The literal was stored as written. **Fix.** `plan.Respelling` writes it with its offset when the definition is made. **Test.** The same script.

## A region's return was reported as an outage

**Symptom.** At 60,000 ranges the console said "No. 68 ranges are unavailable" for all 20 s that leases were going home; a little longer would have raised a page. **Cause.** At any moment
some leases are between two nodes. **Fix.** A report looks twice, half a second apart, and counts a range only if it had no leaseholder both times. The same return then showed none. **Test.** `TestALeaseOnItsWayIsNoOutage`.

## A direct backup quietly ran on one node

**Symptom.** 1.4 GiB took 155 s, and one node grew to 2.7 GiB. **Cause.** The command could reach only `--host`, which then stood in for all five, with all their workers. **Fix.** That node
passes work on; it logs when it must stand in, and takes one set of workers for that. **Test.** `TestBackupsAmidTransfersKeepTheTotal`.

## A function with effects was called for the wrong rows

**Symptom.** Found by running random nestings of functions and triggers against PostgreSQL. `SELECT * FROM (SELECT id, f(id) FROM k) x WHERE id = 50` called `f` for every row, EXISTS called
what was in its select list, `RETURNING f()` saw all of the statement's rows already written, and a statement read what its BEFORE STATEMENT trigger had written. **Cause.** The planner and the
executor were written when no expression could write. **Fix.** The first three follow PostgreSQL's order; the last is refused with 0A000. **Test.** The end of `sqltest/testdata/routines.sql`.

## A follower with a different log was never caught up

**Symptom.** Found by a new scenario, of figure 8 in Raft's paper: a former leader stayed behind for good, and was sent the same 300 KB every second. **Cause.** A follower that is behind is fed several appends
in a turn. All were rejected, the first with the right hint and the later ones with a higher one, and the last rejection won. **Fix.** A rejection never moves the place to feed from forwards.
**Test.** `TestALaterRejectionDoesNotUndoAnEarlierOne` in `internal/kv/replica`, and seed 10 of `TestAnEarlierTermsEntryIsNotCommittedByCounting`.

## A learner's late word stopped a follower from applying

Found by reading. What a learner tells a candidate of the commit index starts a new Raft node, which knows of no leader. If one had been elected meanwhile, the follower ignored its announcements until the
range's next write. **Fix.** The new node is told of the leader that the replica is bound to. **Test.** `TestALearnersLateWordDoesNotDeafenAFollower` in `internal/kv/replica`.

## A cancelled CREATE INDEX reported an error and left the index

Found by reading. If another node had taken the build over and finished it, the statement's clean-up rightly left it alone, and the client still got `57014`. Likewise for SET NOT NULL. And when the clean-up itself failed, the error said
"not committed" of a change that another node would finish. **Fix.** A finished job is a success, and one that could not be undone is `40003`. **Tests.** `TestAnOnlineChangeReportsAnErrorExactlyIfItLeavesNothing`, which cancels at every step,
and `TestAnOnlineChangeThatCannotBeUndoneSaysSo`.

## A foreign key that was still being added could cascade

Found by reading. While `ADD FOREIGN KEY ... ON DELETE CASCADE` checked the old rows, deleting a parent deleted its children, although the statement might then fail. **Fix.** An unfinished key has no actions, and a write that it would stop is a conflict.
**Test.** `TestAnUnfinishedForeignKeyDeletesNothing`.

## A hot row took no write for 18 s after a failover

**Cause.** Locks granted in order of arrival made deadlock after deadlock: see [who gets a lock next](lock-queues.md). **Test.** `TestALockQueueKeepsMovingWhenARegionIsLost`.

## A transaction's memory had no bound

Found by reading. Only the bytes of keys and rows were counted, for each transaction alone, and every row found through an index or a join was kept until the end, even by a SELECT. **Fix.** Open transactions share a budget, and a long read is condensed into spans.
**Tests.** `TestTransactionsShareANodesMemory` and `TestAReadThatWasCondensedStillConflicts`.

## Found by a hostile review of routines

By reading, and by comparing some 300 awkward statements with PostgreSQL 15. What held: eight sessions on a real node, mixing seven forms of `RETURNING balance`, upserts, deferrable keys, and handlers for
`OTHERS` around conflicts and used keys, gave only serial answers; rehearsed subqueries gave PostgreSQL's; routines, triggers and domains came through a backup and through `pg_dump` both ways.

**A statement that was planned again lost its idempotency key.** In an open transaction, `SELECT pay(key) FROM requests` set the key and then met a table that had been altered. Its writes were undone, the key's with them, but the session
still had the key, so the second run did not write it and the payment committed without one. Its deferred triggers fired twice too. *Fix:* every statement that ends in a conflict returns to a savepoint, which writes the key again.
*Test:* `TestAStatementThatIsPlannedAgainKeepsItsKeyAndFiresItsTriggersOnce`.

**A statement that started over found the session as its first run had left it.** Settings kept their new values, a session's advisory lock was taken twice, and setting the key again failed with `25001`. The test store hid this,
because it restarted a function's statement where the real one restarts the caller. *Fix:* `rerun.go`; after what cannot be undone it is `40001`. *Test:* `TestAStatementThatStartsOverFindsTheSessionAsItWas`.

**A wrong guess left traces.** `currval` gave a value drawn later in the abandoned attempt, so a child row could name the wrong parent. `pg_advisory_unlock_all` and the placement functions acted in a branch that was not to be taken. A FOR loop
to a huge bound that waited for NOT FOUND never found it. *Test:* `TestAWrongGuessLeavesNoTrace`.

**A new overload changed what an index meant.** Definitions are text. After `CREATE FUNCTION lower(varchar)`, a unique index on `lower(email)` let in duplicates; dropping one overload moved an index to another. *Fix:* a statement
that adds or removes a name binds the definitions that mention it before and after, and is refused if they differ. *Test:* `TestADefinitionNeverComesToMeanSomethingElse`.

**A function that had been replaced could still write,** for up to a second, if it first read `pg_catalog`: that brought in the new tables, whose schema barriers were what should have stopped it.
*Fix:* each of its statements looks whether it is still in the catalog. *Test:* `TestARoutineDoesNotGoOnOnceItsNodeKnowsThatItWasReplaced`.

**A cursor called a function for rows that were never fetched.** `DECLARE ... SELECT pay(id) FROM due; FETCH 1; COMMIT` paid them all. *Fix:* `0A000`. *Test:* `TestAFunctionDoesNotWriteForRowsThatAreNotFetched`.

**A migration validated a CHECK against rows that it had changed,** if a function read them, since the check ran in another transaction. And others kept up its index with a function that it had dropped. *Fix:* both close the table.
*Test:* `TestAMigrationChecksAndBuildsWithItsOwnFunctionsAndRows`.

**`f(n int DEFAULT f())` killed the node** with a stack overflow in the planner. And any role could hold a parse tree of 470 MB at each of 200 levels of EXECUTE, uncounted. *Test:* `TestARoutineThatNeverEndsOrHoardsFailsAlone`.

**A SECURITY DEFINER function that was given to a weak role ran as a superuser,** with only a notice. *Fix:* `0A000`. *Test:* `TestARoutineHasItsCallersPrivilegesUnlessItIsTheDefiners`.

**A role that may truncate could keep the catalog locked** with `DO $$ BEGIN TRUNCATE ...; PERFORM pg_sleep(...)`, which counted as one statement. *Test:* `TestARoleThatMayTruncateCannotKeepTheCatalogLocked`.

**`covar_pop` and its kin answered `-Infinity` or `NaN` after an overflow,** and the comparison with PostgreSQL had been told to leave those out. *Test:* `builtin/testdata/written.txt`.

**Our own `pg_dump` did not load into us,** because it revoked USAGE on `public`, whose `nspacl` was NULL. *Test:* `check_pg_dump` in `clients/run.sh`.

## A declined transfer held its rows for four seconds
On five separate machines, each of three returns of a region had a few requests that waited 4.4 s, while its leases went home. The abort of a refused commit was sent only once, since "a lost one can be
left to recovery". But a lease that is moving turns requests away, so losing one was not rare, and recovery begins after 4 s. Until then reads of the payee waited, and so did a retry under the same key.
*Fix:* it is sent until it arrives. *Test:* `TestARefusedCommitDoesNotLeaveItsRowsToRecovery`.

## A leader raised the replicated schema barrier before its entry was applied

Found by review. To open a range sooner after a schema change, the leader set the state's schema barrier when it heard the outcome. Had it then lost the lease, and the range split, its copy would have been ahead of the others', and
it could have answered a later retirement without logging it. **Fix.** That knowledge is the leader's own, for its term, and a retirement looks only at the applied schema barrier. **Test.** `TestAFenceThatIsOnlyDecidedIsNotInTheState`; none plays the whole sequence.

## `RETURNING balance` could be made up from no row

Found by review. If the table was discarded between the commit and the read that follows it, the change was applied to nothing. **Fix.** That is `40003`. **Test.** `TestAResultFromADiscardedTableIsNotMadeUp`.

## `status` said "No" straight after `init`

Found by following operations.md by hand. Any node may declare the cluster formed, and the first to see it is the one that has just taken a slot of time. The founder
heard that time server 0.2 s later, so `init && status` said that losing a region would stop time, which was no longer true. **Fix.** `init` also waits for its own node's view.
**Test.** `TestStatusSaysYesStraightAfterInit`, on a scripted view, as a busy machine may rightly say "No" at any moment.
By hand it was "No" three times of three before, and "Yes" three of three after.

## Large rows were never collected, and an emptied range never merged
A range was collected only if it had an old version for each KiB of its files. With rows of more than that it never had, however many were deleted or overwritten. And after a collection
its files stayed as large as before until some compaction came by, so it looked too large to merge. *Fix:* each time that a range is passed over, its garbage counts double; and one that a collection
has emptied is compacted. *Test:* `TestMergesTakeAwayARangeThatDeletesHaveEmptied`.

## A slow campaign was begun again as it was about to win
One wait covered both the pre-vote and the vote, and on a busy successor they outlasted it. *Fix:* it starts again with the vote. Found by logging campaigns at 60,000 ranges ([failover](failover.md)). *Test:* `TestACampaignsWaitStartsAgainWithTheVote`.

## A gateway without time kept its locks
Found from outside. A region that reached only one other could not commit, yet still answered by way of that one, so its locks stayed until its statements timed out, and a hot row took no write for 16 s.
*Fix:* a leaseholder takes a gateway that says it is unfit for gone. *Test:* `TestAGatewayWithoutTimeLosesItsLocks`.

## Waiting for ranges kept them from coming back
Five machines all lost power at 70% of their peak. Half the ranges still had no lease 100 s later, and it was getting worse; it mended only when the load stopped. Each node had up to 20,000 calls that waited for a range,
most of them finishing transactions whose clients had gone, and each looked at the directory ten times a second. That was 42 to 59% of the CPU, and the shards got so little that they synced twice a second.
*Fix:* the more calls have outlasted a failover, the less often all look. *Test:* `TestManyStalledCallsLeaveTheCoresAlone` counts the looks. That this ends the collapse rests on [few runs](separate-machines.md#everything-loses-power).

## Two lost disks during a decommission stopped time for good
Found by an independent check on real processes. A time server's slot was given to its transferee, and 1.9 s later two other time servers were wiped, just before the transferee would have inherited. Time ran on for two seconds on the last replies, which was
enough to remove the leaver: `NextStep` asked only whether it still *held* a slot. No node talks to a removed one, so although it ran for three seconds more, the cold start could not ask it for the slot's past, and had two slots of the three
that it needs. The simulator had missed it twice over: it removed a leaver by a more careful rule of its own, and never while disks were being wiped.
*Fix:* a live node stays until the transferees of its slots have stored their inheritance ([two lost disks](two-lost-disks.md)). The simulator now asks `admin.NextStep` as the command does, and half of its wipes that can spare a node begin with a decommission.
*Test:* `TestALeavingKeeperStaysUntilItsHeirHasInherited`.

## Removing the third of three regions cut every range to three copies on the way
Found by the wipes above (one seed of 2,000). A region that was leaving still counted as one, so the other two might have only two replicas each, and four were lopsided and became three. They grew back to five
only once the region had gone, and two lost disks meanwhile took a range's majority. *Fix:* placement counts the regions that stay. *Test:* `TestARegionOnItsWayOutCostsNoCopies`.

## A returning node was sent the directory several times over

**Symptom.** For 5 s after a region's return its link was full, and catching up then crawled for 15 s. **Cause.** A node asked again after a second, and an answer of megabytes took
longer. **Fix.** It asks again only if a sounding that followed the question still shows a gap. **Tests.** `TestANodeThatIsBackIsSentTheDirectoryOnceHoweverSlowTheLink`, and
`TestALaneStartsAgainOnceABurstHasPassed` for the crawl.

## A storm made catching up unpaced

**Symptom.** After a second loss, what the returning region lacked fell by megabytes while its flow was idle. **Cause.** A follower that a majority needs is sent a small backlog at once, and
"needs" included the others being 2 s late, which on full links they are for every range. **Fix.** Only their being gone counts. **Test.** `TestSlowFollowersDoNotUnpaceOneThatIsBehind`.

## A replica that was stalled at a merge threw away the snapshot that would mend it
One seed in 100,000 (7413496 at 6d1b5e7). Each try at the merge, every 300 ms, first gave up any snapshot that reached past the replica's end. So one that took longer never ended, as that of any large range would, and the
range stayed at four sound copies. *Fix:* the snapshot gives way only if the merge can be applied. *Test:* `TestAStalledMergeLeavesItsSnapshotAlone`.

## `backup s3://bucket/path` wrote to the bucket's root
The storage library ignores the path of a URL. Two clusters' backups were numbered in one series, and `restore` took the
last, whichever cluster's it was. *Fix:* the path becomes the library's prefix. `backup` refuses a place that holds
another cluster's backups, and a place that is already mixed is restored from only with `--backup`.
*Tests:* `TestThePathOfAnS3URLIsHonoured`, `TestBackupRefusesAnotherClustersPlace` and
`TestTheLastOfSeveralClustersBackupsIsNotChosen`.

## Any server's certificate was a node's
A certificate counted as a node's if it allowed server use. Under a company's own authority that is every web server,
and one made for `CN=reporting` took a full backup. *Fix:* the subject must also say `Regionfast node`, as those from
`regionfast cert node` always have. Other servers' certificates identify nobody.
*Test:* `TestACertificateIsANodesOnlyIfItSaysSo`.
## A foreign key was left dangling, in four ways

**Symptom.** `ON DELETE SET DEFAULT` let a parent go although the default was that parent's key. **Cause.** The action
updated the children to the value that they had, and an update that leaves a foreign key alone does not check it.
**Siblings,** found by comparing some forty such statements with PostgreSQL: `ON UPDATE CASCADE` into a column that
rounds the new key back to the old one (PostgreSQL has this fault too); and a `text` child of a `character(n)` parent,
or a `numeric` child of a `real` one, which the search for children compared in another type than the insert had.
**Fix.** Such actions are followed by the check of NO ACTION, and a child is always compared as its parent's type.
**Test.** `sqltest/testdata/referential_actions.sql`.

## A view changed or broke when a table that it did not name was altered

**Symptom.** The columns of a view over `SETOF t` shifted when `t` gained or lost one. A primary key that a view's GROUP
BY needed could be dropped. **Cause.** A view is kept as text, and only the tables named in FROM had their columns
recorded. **Fix.** A function in FROM is recorded like a table. Beyond that, each change of a table's columns or
constraints binds every view again and compares its shape, so that a dependency which we have not thought of fails the
change instead of breaking the view. **Test.** `sqltest/testdata/views_after_changes.sql`.

## Rare forms of SQL that silently differed from PostgreSQL

Found from outside, by comparison with PostgreSQL 15. **Mended:** subscripts of jsonb; letters and `TZM` in a picture of
`to_date`; the zones MSK and SGT in earlier years; `MINUTE TO SECOND`; DISTINCT ON beside a set-returning function;
`substring(... SIMILAR ...)`, whose first part was greedy; a power whose base is within 1e-308 of 1; infinite window
frames; `row() IS NULL`; the field names of an aliased row; READ ONLY outliving its savepoint; a temporary function
hiding another; the place of `pg_temp` in the search path; and a cursor FOR UPDATE returning rows that its transaction
had changed. **Refused with `0A000`:** the forms listed at the end of docs/differences.md. **Still different:** a time in MSK
during the hour that Moscow skipped on 27 March 2011. **Test.** `sqltest/testdata/rare.sql`.
## Errors and results that no serial order gives
A funded debit got `23514` or `UPDATE 0`, a row was called its own duplicate after a lost lock, and a retry saw its
original's row. Only the commit checked that a transaction's answers were of one time. *Fix:*
[validation before anything is shown](validating-errors.md). *Tests:* `TestTransactionsOnARealCluster`,
`TestAnErrorOrAResultThatBeliesAnEarlierReadIsAConflict`, and the scenarios in `internal/sim/validate_test.go`.

## Two holders of one advisory lock both committed
The write that guards against a lost lock was missing in a read-only transaction, and a savepoint could undo it.
*Fix:* it is made at the commit. *Test:* `TestOfTwoHoldersOfAnAdvisoryLockOnlyOneCommits`.

## pg_dump exited 0 with a dump that did not restore

**Symptom.** A table came before the function that its default calls, and a view before the primary key that it groups
by. **Cause.** pg_dump orders objects by `pg_depend`, and ours listed only what the catalog holds as IDs, not what is
named in the text of an expression. **Fix.** Each expression is bound again to find what it names
(`pgcatalog/depend.go`). **Siblings,** found by loading a schema with every kind of dependency: a view's `*` was dumped
as it was written, so it gained the columns that its table had gained, and a view's own column names were lost over `*`
or VALUES. And a function written with RETURN or BEGIN ATOMIC did not find what it calls under the dump's empty search
path. **Tests.** `sqltest/testdata/dependencies.sql`, and the check `dump_order` of `clients/run.sh`.

## A new CHECK was tested on old rows with the wrong function

Found by loading that dump, whose search path is empty. A definition's names are spelled for its table's schema, but the
scan of old rows read them under the session's search path, which could find another function or none. `ALTER COLUMN
TYPE`, `CREATE TABLE LIKE` and a domain over a domain made the same mistake. **Fix.** Each reads the text in the scope
that it was spelled for. **Test.** The end of `dependencies.sql`.

## Every login could call every SECURITY DEFINER function, as a superuser

**Symptom.** A schema that is safe on PostgreSQL arrived open. A view could not hide rows, and any role that could write
some table could use up another's idempotency key. **Cause.** There were no owners, no EXECUTE privilege and no barrier
in the optimizer. **Fix.** See [owners.md](owners.md). **Tests.** `sqltest/testdata/owners.sql` and `barriers.sql`,
`TestARoleCannotCallWhatWasRevoked`, `TestAnIdempotencyKeyNeedsItsOwnPrivilege`, and the check `dump_order`.
## One UPDATE made a range unwritable for good

**Symptom.** After `UPDATE docs SET n = n + 1` on 4,200 rows of 64 KiB had committed, every write to the range ended in
`40003`, through restarts and `recover`. **Cause.** The outcome's log entry carries each resulting row whole: 275 MB.
Nothing counted those rows, and the transport silently dropped the message. **Fix.** The leaseholder reserves room for
them when it admits a change. Seven other ways to a message that is too long are [closed too](size-limits.md).
**Tests.** `internal/sim/size_test.go`. The simulator now fails any run in which a node sends such a message.

## Changes piled up behind one undecided transaction

**Symptom.** While one range had no quorum, a hot row in a healthy range gathered a record for each addition, and no
range anywhere dropped an outcome. **Cause.** A change cannot be folded above an undecided one, and each gateway's
watermark stopped at its oldest unfinished attempt. **Fix.** The row refuses changes with `53000` after 10 s or
100,000 of them, and the watermark [has exceptions](size-limits.md#outcomes-behind-a-stuck-transaction).
**Tests.** `TestChangesDoNotPileUpBehindAnUndecidedTransaction`, `TestARowTakesAFailoversWorthOfChangesAndNoMore`.

## More definitions that silently changed, found by looking for siblings

Some 120 statements about views after ALTER, cursors, settings and referential actions were compared with PostgreSQL.

- **A parameter's default called another function** after the first was renamed and its name reused. Only the text in
  tables and views followed renames. Now that of routines does too (`ddl/defaults.go`).
- **Dropping a column dropped a CHECK of the whole row,** which did not name it. That is refused now.
- **A permanent view or foreign key could rest on a temporary table,** so a dump did not restore.
- A RANGE frame over `time` wrapped round at midnight; `exp` of a number below 1e-308 was 1; `\m` and `\M` matched at
  either end of a word; a custom setting became unknown when its SET was undone.

**Tests.** The ends of `views_after_changes.sql` and `rare.sql`. **Still different,** and not mended: how groups divide an
ambiguous match (docs/sql.md); a cursor computes its first row when it is declared; READ ONLY outlives a PL/pgSQL block
with EXCEPTION; and a row that one statement inserts, while its WITH deletes the parent, is cascaded away where PostgreSQL
fails with `23503`.
## A node that was up but could not commit kept its leases

**Symptom.** With one nearly full disk of ten, 58 of 100 updates failed for as long as it lasted, while `status` said that
all was healthy. A leader whose pings passed but whose appends did not took no write for 120 s, and one with syncs of 1.8 s
made every write take that long. **Cause.** A node was fit if it had time and no single sync had taken 2 s. **Fix.**
[Package `health`](sick-nodes.md). **Test.** `TestASickNode...` in `internal/sim`.

## Shrinking lowered a cluster's safety in silence, and a mistyped region took replicas

**Symptom.** `region remove` took five regions down to one with no warning, and `--region us-eats` took 46 replicas in 12 s.
**Fix.** [Both need an operator's word](shrinking.md). **Test.** `TestRetirement` and `TestReducedSafetyIsShown` in
`internal/server/admin`, and `TestANewRegionStoresNothingUntilItIsAccepted` in `internal/sim`.

## Two lost disks stopped time in a cluster that had just grown

**Symptom.** Every range was healthy on five nodes, two were wiped, and time never started again. **Cause.** Two of the old
nodes still kept three slots of time, and a node looked at that only once in its life. **Fix.** The cluster
[has not settled](two-lost-disks.md#just-after-a-cluster-has-grown) until its time is as safe as its ranges, and a range
gets no more voters until then. **Tests.** `TestFiveVotersOutliveAnyTwoDisksAtOnce` and
`TestAGrownClusterThatIsHealthyOutlivesAnyTwoDisks` in `internal/sim`.

## A transaction of a million rows held a shard for two seconds

**Cause.** Its part of a range was one record, which each step of a commit handles whole. **Fix.** The gateway
[splits the range first](holding-a-shard.md#a-large-transaction). **Test.** `TestALargeTransactionIsDividedAmongRanges`.

## One large value, set in many rows, took a gateway to 112 GiB

**Cause.** `UPDATE ... SET body = $1 WHERE id = ANY(...)` built a delta for each key, each with its own copy of the
value, before anything counted them. The first fix stopped one statement at 256 MiB, which a few sessions together still
made too much. **Fix.** The copies count against `--memory`. **Test.** "one value set in many rows" in
`TestHostileStatementsAreRefused`. **Sibling,** found by attacking a real node: `ON CONFLICT DO UPDATE` made the same
copies with no bound at all, and killed it.

## A read of many large rows killed its gateway

**Symptom.** With 2,500 rows of 1 MB, `SELECT sum(length(body)) FROM docs WHERE id = ANY(...)` killed a node that had
2.5 GiB, and so did the same query through an index. **Cause.** The rows came in pages, but were counted only once all
had come. With `FOR UPDATE` the leaseholder also kept a copy of each. **Fix.** Each page is counted, and the lock table
forgets the rows of a transaction that has locked much. **Tests.** `TestAReadOfLargeRowsStopsOnceMemoryRunsOut` and
`TestLockedRowsDoNotStayInMemory`. **Siblings:** a foreign key's check kept each large parent until its prepare was
judged (`TestLargeParentsAreNotKeptInMemory`), and an update read all its rows before it was refused as too large
(`TestAnUpdateOfTooManyLargeRowsIsRefusedBeforeAllAreRead`).

## The benchmark reported a collapse wrongly, or never

`--await-loss` waited for ever while ranges went in and out of health. It printed "0.00 s" for writes that were never
acknowledged, and "Lost 0 nodes" if they outlasted the outage. **Fix** (386514d). The wait is bounded by `--settle-for`, a
time that never came is "never", and the nodes are watched while the writes are under way. **Tests.** `TestTheVerdictOfALoss`
and `TestWritesThatFailedOnOneLoadMachineFailTheTeam`. The bound and the watching were tried by hand, with four regions killed.

## One SELECT stalled a range for over 10 s

**Symptom.** Right after a load, a backward scan and all writes to its range failed with `57P03`. **Cause.** The scan
changed direction for each row, and Pebble then walked the whole of the load's batch. **Fix.** It never steps back after
a forward seek. Eight other kinds of request [had no bound either](holding-a-shard.md).
**Tests.** `internal/disk/mvcc/work_test.go` and `internal/kv/replica/slices_test.go`.
## Transactions committed on an old schema

**Symptom.** A replaced view charged the old fee, an acknowledged INSERT went to a table that another had hidden, a
restarted sequence repeated an invoice number, a revoked view could still be read, and a node that had been cut off for
40 s still called an old function. **Cause.** Ranges checked only the definitions of their own tables. All else came
from a cache that was polled once a second, and for ever if the poll failed. **Fix.** [A lease](catalog-lease.md) on the
cache, and a note of all that a transaction reads there. **Tests.** `TestATransactionSeesTheCatalogAsOfItsTimestamp` in
`internal/lab/localcluster`, all seven of whose cases fail on eb4638d; `confirm_test.go` in `internal/sql`; `catalog_test.go`
in `internal/sim`. **Siblings,** fixed with it: `setval` left other nodes their blocks; a node that was cut off accepted
an old password; and a transaction that had only called a function counted as untouched, so it was silently run again
from the middle, with another catalog.

## Deadlocks and conflicts that PostgreSQL's users never meet
An addition followed by a read of its row deadlocked, and so did one statement that locked rows in two ranges. A read
followed by a write failed four times in five. A lock was dropped by every lease transfer and split. *Fix:* see
[interactive transactions](interactive-transactions.md). *Tests:* `TestTransactionsOnARealCluster`, and the scenarios in
`internal/sim/interactive_test.go`.
## A role with no grants could kill a node with one statement
Settings, the values of one row, trees and plans were not counted against `--memory`, and a condition doubled each time
it was pushed below `a + a`. Planning, regular expressions and several functions ignored `statement_timeout`.
*Fix:* see [the memory limits](memory-limits.md). *Tests:* `TestHostileStatementsAreRefused`,
`TestAConditionDoesNotDoubleAsItIsPushedDown`, `TestDeepRecursionIsAnError`, `TestLongLoopsNoticeCancellation`,
`TestWhatASessionKeepsIsCountedUntilItCloses`, `TestAMessageThatDoesNotFitInMemoryEndsItsConnection` and
`TestReliefStopsTheLargestStatementsAndNoTransfer`.

## Silent connections delayed a login by 28 s
New connections to the SQL port waited for a place that silent ones held. The test of this asserted the delay.
*Fix:* the newest pushes out the oldest ([a storm of new connections](connection-storms.md)).
*Tests:* `TestSilentStrangersAreDroppedAndMakeRoom` and `TestKeyExchangesTakeTurnsAndAreNotWasted`.
## A crash during a snapshot could bring a deleted row back on one replica

**Symptom.** None was seen; a review asked whether a follower may answer reads while it imports a snapshot. It may:
`storage.Import` now gives the argument, and a test reads after every chunk. **Cause.** But an import removes what the
sender has collected in batches of 4 MiB, and one could end between a deletion and the version that it hides. After a
crash there, a replica that went on to catch up from the log kept the row. **Fix.** A batch ends only between keys.
**Tests.** `internal/disk/mvcc/transfer_test.go`.

## Flyway failed with 40001 once the catalog was part of the snapshot

Made by dfcf2c9, and found by `clients/run.sh`. A query of `pg_catalog` counted as a read of the whole catalog, and Flyway
migrates on one connection while another has made such a query. **Fix.** The query [runs again](catalog-lease.md) when
the catalog changes. **Test.** `TestATransactionCommitsIfItsQueriesOfTheCatalogWouldGiveTheSame`.
## A lost region's leases all went to the region that also got its clients
That region needed room for twice its load, and collapsed the cluster at 60% of peak. *Fix:* see
[where a lost region's leases go](spreading-leases.md). *Test:* `TestALostRegionsLeasesSpreadAndStaySpread`.

## Elections duelled for 15 s when rounds were slow, and a cut had a tail
Candidates began new terms on fixed timers, and voters acted on requests from an earlier outage. *Fix:* see
[elections with one candidate](elections.md). *Tests:* `TestASecondRegionIsLostWhileTheFirstCatchesUp`,
`TestVotesDoNotWaitBehindLiveTraffic`, and the scripts in `internal/kv/replica/lease/testdata`.

## A restart with a shorter support period would have broken its promises
It waited out its own period, and not that of the run before. No release had changed the period yet. *Fix:* the period is
stored. *Test:* `TestARestartWaitsOutThePeriodThatItsLastRunPromised`.

## One undecided schema change stopped all SQL after 14 s
Made by dfcf2c9, and found in review. Renewing [the catalog's lease](catalog-lease.md) read the catalog, and so waited
for the change's record. *Fix:* an unbroken lease is renewed by reading only its own row.
*Tests:* `TestAViewIsUsedWhileAnotherViewsChangeIsUndecided` and `TestAViewIsLoadedAgainAfterALeaseHasRunOut`.

## A large prepare outlived its abort
Made by 0f047af, and found in review. The abort missed a prepare that was between two slices of preloading, so its
record held its rows until recovery came. *Fix:* the abort drops it. *Test:* `TestALargePrepareIsDroppedByItsAbort`.

## A read that took a turn hid a change to the same row
Made by 21239bf, and found in review. If one batch of operations both changed and read a row, the read missed the
change, and the commit broke an assertion. SQL sends no such batch yet, but `kv.Txn` allows it. *Fix:* that row is
locked, as it is for a plain read. *Test:* `TestATurnDoesNotHideAChangeInTheSameBatch`.
## Catching up did not finish under jitter

**Symptom.** On separate machines 2% of the ranges stayed behind until the load stopped. **Cause.** A flow took jitter for a
queue of its own making, and stayed at 48 KiB/s. **Fix.** [A floor that rises](catching-up.md#jitter-held-them-there-again).
**Test.** `TestHeavyJitterDoesNotHoldALaneAtItsSlowest` in `internal/kv/catchup`.

## Adding nodes under load collapsed the cluster

**Symptom.** Growing from 25 nodes to 45 at 44% of the peak took the median wait to 17 s. **Cause.** Only bytes were paced,
and a small range costs 5 ms of CPU to move. **Fix.** [One pace for the cluster](pacing-moves.md). **Test.**
`TestMovesArePacedWhileClientsAreServed` and `TestLeasesGoHomeAtAPaceWhileClientsAreServed` in `internal/sim`.

## A gateway could not reach a leaseholder whose pings it heard

**Symptom.** With data lost on two of a leaseholder's four links, two gateways could not use its ranges. **Cause.** A detour
was taken only to a node that did not answer pings. **Fix.** It is also taken to one that does not answer
[probes](sick-nodes.md). **Test.** `TestGatewaysGoRoundLinksThatPassOnlyPings` in `internal/sim`.

## Any schema change made `pg_dump` fail with `40001`
Made by dfcf2c9, and found by `clients/run.sh dump_order`. A sequence's position is read at the present, and that read
demanded that all which the transaction had read of the catalog still held. A dump has read everything, so even a
`CREATE DATABASE` beside it was fatal. *Fix:* the read depends only on that sequence.
*Test:* `TestADumpReadsASequenceAfterAChangeOfSomethingElse`.

## A late pre-vote freed a follower from a live lease
Found by 2 of 60,000 seeds (9049550 and 9055292 at 8f71973), in which one replica stood for election for ever beside a
healthy leader. That was the mild symptom: with enough such followers, a second leader could have been elected under the
first one's lease. *Cause:* a follower took its leader's pre-vote for a later term as proof that the lease was over.
But since 9e45204, Raft remains a candidate while the replica asks for pre-votes again. Slow votes then elected it in
the earlier term, and the pre-vote arrived after its first append. *Fix:* a pre-vote is proof only if its sender's log
has an entry of the promised term. *Test:* `TestAPreVoteFromBeforeItsSenderWonEndsNoPromise`.

## A large commit ended in `40003` for no fault but its size
Found when a commit of 12 MB failed under the race detector on a busy machine. A request's time limits grew with its
keys, and not with its bytes. So a few large rows were sent again after 2 s, which filled a slow link further, and were
given up after 10 s. *Fix:* each megabyte adds 2 s to both limits, and again if the lease moves meanwhile.
*Test:* `TestALargeCommitOnASlowLinkIsGivenItsTime`.

More seeds then showed a second cause. The entry held up the health probes for over 2 s, so its leaseholder was taken
for sick and lost its leases. The request followed the lease and did the same there. *Fix:* a large message excuses a
second of silence for each megabyte. A link that broke just then was found that much later, [until K39](bugs/k39-large-message-hides-a-break.md).
## pgledger did not load
It builds its UUIDs with `int2send`, which we lacked. *Test:* `extras.sql`.

## A lease that all regions used stayed wherever it was
After a load from one region, the opposite region's commits took over 150 ms for good. *Fix:* see
[speculation](speculation.md). *Test:* `TestALeaseThatAllRegionsUseGoesToTheCentre`.

## A node with a slow disk refused work with 16 clients
Found by seed 28 of `TestALearnersLogSetsNoFloor`, with syncs of 200 ms and two hot rows. A gateway halves its calls to
a node whose commits are late, for fear of a full network. It did so for its own node too, down to four calls, and
answered the rest with `53000`. *Fix:* its own node is exempt, as its own window already sees that node's queues.
*Test:* `TestLateCommitsAtTheGatewaysOwnNodeLowerNoLimit`.

## A schema change before `pg_dump`'s first row failed it with `40001`
Found by `clients/run.sh dump_order`, which fails only if the race goes that way. A transaction took its snapshot when it
first read a row. A dump has by then read the whole catalog, which no longer held at that snapshot if anything in any
database had changed. *Fix:* a read-only transaction block takes its snapshot when it first queries the catalog.
*Test:* `TestADumpReadsItsFirstRowAfterAChangeOfSomethingElse`.

## A migration failed the transactions on a hot row with `40001`
Made by 264562c, and found in review. A transaction waits when a migration has closed its table, but a shipped one
reported that as a conflict: 1,791 of 28,762 transactions, during 22 schema changes. *Fix:* the executor sends it back,
and it waits at its gateway. *Test:* `TestTransactionsOnAHotRowWaitForAMigration`.

## Groups on hot rows were refused without end
Made by 264562c, and found by `bench ledger --function` from a cold start. A refusal named one range's outdated rows,
and each retry admitted newcomers with more, or with cold rows that others were writing. *Fix:* a group hears all its
ranges, and is retried alone, under locks if need be ([group commit](group-commit.md)).
*Tests:* `TestGroupsLearnOfAllOutdatedRowsInOneRound`, `TestGroupsCommitThoughEachNewcomerHasAnOutdatedRow`,
`TestGroupsCommitThoughOthersKeepWritingTheirColdRows`.
## A row of a newer state than the transaction's catalog came before its `40001`
Found by an outside check that reads the raw protocol. A transaction read a view, another replaced the view and updated
a row, and the first was sent the new row and only then the error. A client that fetches a part at a time acts on such
a row. The statement did confirm its catalog. But a step's answers were taken back only if the *step's* own check had
found the fault, and that check is skipped after a conflict or a timeout. `COPY`, notices and the notices of deferred
triggers leaked in the same way. *Fix:* a step that fails keeps its answers only if they are known to hold
(`withholdUnchecked`). A statement that had streamed rows of a view and then failed also forgot that it had read the
view, so after `ROLLBACK TO` the client saw the new one too. It now keeps those reads.
*Tests:* `TestNoRowOfANewerStateThanTheCatalogPrecedesTheError` and the others in `internal/sql/unsent_test.go`.

### Twelve clients got 53000 on a busy machine

A transaction that found no credit was refused after 300 ms, however few others waited. A stall of the machine, after
which late commits had lowered a limit to four calls, was probably enough. `TestATransactionOnAHotRowKeepsItsOwnSession`
failed once that way. While at most 32 transactions wait at a gateway, they now wait for up to 5 s. Test:
`TestAFewClientsWaitOutAStallAndAreNotRefused`.
## A leader fed a follower for ever with snapshots that it refused
One seed in 102,000 (9581448 at d45b3cf). Two of five disks were wiped. A new leader had a split in its log that an
earlier leader had committed, and could commit nothing without a follower that needed a snapshot. That follower's node
already had the split's right half, so it refused each snapshot of the whole range. The refusal proves that the split is
committed, but since 5d04b14 a leader ignored the proof, because a leader without a lease steps down after 4.5 s. This
one never did. The follower had an old replica, so it answered heartbeats and supported the leader, and each new try,
every 1.3 s, counted as feeding a quorum (`feedsMajority`), which restarts that timer. Our first guess, that the move to
package `consensus` had broken `ForceCommit`, was wrong: it was never called.
*Fix:* a leader that gets the proof steps down, and then applies the split as any other replica would.
*Test:* `TestALeaderLearnsOfASplitFromARefusedSnapshot` in `internal/kv/replica`.

## Trouble on one hot row delayed all the others

All shipped transactions shared one sequence of groups and one turn. In the simulator, members on an unrelated row waited
500 ms beside interactive locks on the first row, and 6.3 s while that row's range did not answer.
*Fix:* [members that share no written row commit apart](independent-groups.md).
*Test:* `TestGroupsOnOtherRowsAreNotDelayed` in `internal/sim`.

## An endless loop that read, wrote or slept stopped its hot row

The only endless loop that had been tried was an empty one. A loop that called `pg_sleep`, or came to 2,048 rows, was
sent back from the executor, locked the hot row, and held it until it was cancelled.
*Fix:* such a run goes on without locks, and is sent back only once it has ended (03945b0).
*Tests:* `TestATransactionOnAHotRowKeepsItsOwnSession` in `internal/server/node`, and `TestGroupsTakeInNoRehearsal`.
## A read of a huge key could become a range's bound
Made by 2bba05c, and found in review. A busy range samples its requests and splits at one of the sampled keys. But a
client may look for a key of any length, although no row can have it. So a sample could hold 512 such keys in memory
that nothing counted, and one of them could become a bound, which is in heartbeats and in every node's directory.
*Fix:* a sample keeps the first KiB of each key. *Test:* `TestReadsOfHugeKeysMakeNoHugeBound` in `internal/kv/replica`.

## A proxy that paused for half a second left rows held for four
Made by 84f414d, and found in review. An abort takes a proxy so as not to overtake its prepare. But the proxy is chosen
anew for each request, and a gateway stops using one that is late with a ping's answer. The aborts of that moment went
directly, found no record, and were forgotten. The prepares came when the proxy woke, and held their rows until a
recovery, which on a hot account stops every read. *Fix:* if a prepare may still be with a proxy that its abort passes
by, the gateway also sends a `QueryTxn`, after which the range takes no record.
*Test:* `TestPreparesAtAPausedProxyDoNotOutliveTheirAborts` in `internal/sim`.

## A transaction on a hot row that notified and then failed got 40003
Made by 07e53cb, and found in review. A member of a group that fails still commits its reads, to validate its error.
That attempt asked the outbox for the deadline of rows that had never been written, and the session panicked. So a
declined transfer with a notifying trigger was told that it might have committed.
*Fix:* the notifications are dropped with the writes.
*Test:* `TestATransactionOnAHotRowMayNotifyAndThenFail` in `internal/server/node`.

## Dropping an index of a busy table ended the archive
Made by 98e2d7f, and found in review. A range remembers the newest version that a discard has removed, and refuses to
say what has changed since before that. It took its last write for that version. But an index shares its table's range
until the discard splits it off, and both halves of a split inherit the last write. So the archive, which reads every
key two seconds late, was told that its history was gone, and stopped for good. The tests had dropped only tables, with
nothing being written. *Fix:* a discard says when its span was dropped.
*Tests:* `TestTheArchiveGoesOnWhenAnIndexOfABusyTableIsDropped` in `internal/server/node`, and
`TestDiscardedChangesAreNotTakenForNone` in `internal/sim`.

## A DELETE was "cancelled" because another session had ended

**Symptom.** The [outside check](outside-check.md) got `57014` for one of 3,455 transactions, which nobody had cancelled.
**Cause.** A node's sessions share cached plans, and a foreign key's action is planned when it is first needed. That
step used the context and the memory account of the session that had planned the statement. If that session had ended,
the step failed, and the plan kept the error for all its later users. Planning had only just been made cancellable.
**Wrong guess.** We first suspected the withdrawal of a shipped transaction, but the error came within a millisecond.
**Fix.** The action is planned for the session that runs it, and an error is not kept.
**Test.** `TestAReferentialActionDoesNotDependOnTheSessionThatPlannedItsStatement` in `internal/sql`.

## A flood of notifications on one channel ended every listener's connection
Made by 07e53cb, and found in review. A node's poll collects at most 64 MiB. Beyond that it dropped all of the node's
listeners, also those of other channels and databases. So one client that listened to its own flood could do that again
and again. *Fix:* the poll drops only the listeners that would be given the most, and goes on.
*Test:* `TestAFloodEndsOnlyTheConnectionsThatListenToIt` in `internal/sql/notify`.

## One full disk still failed a payment with `53100`

**Symptom.** In the [outside check](outside-check.md), one disk of ten filled. Its node gave up its leases in 0.7 s, but
refused a payment before that, with an error that clients do not retry. **Cause.** The refusal and the lease transfers
began at the same moment. **Fix.** A node that is giving up its leases goes on taking writes. Refusing them saved no
space, as it then stores the same writes as a follower. A full node that must keep its leases still refuses.
**Tests.** `TestASickNodeWithAFullDiskTakesWritesUntilItsLeasesHaveMoved` and `TestWritesAreRefusedWhenAllDisksAreFull`
in `internal/sim`.

## A returning region made the others hold transactions back

**Symptom.** While us-east caught up, idle nodes measured steady queues of 5 to 12 ms, and
[a second loss](second-loss.md) took 8 to 20 s. **Cause.** Admission compared a prepare's time with the round trip to the
nearest live quorum, but a follower that is behind gets no live appends. **Fix.** Such a follower counts as dead there.
**Test.** `TestAFollowerThatIsBehindIsNotTakenForAQueue` in `internal/sim`.

## A shipped transaction ignored the timeout that it set itself

**Symptom.** `SET lock_timeout = '700ms'; UPDATE ...`, sent as one query, waited for as long as another client held the
row. **Cause.** It lost its speculative run to the lock, and was shipped. A member waits for a lock between its runs,
when its own `SET` has been undone. **Fix.** It keeps the timeouts under which it asked for rows.
**Test.** `TestAShippedTransactionObeysTheTimeoutsThatItSets` in `internal/server/node`.

## A ledger with a serial column did not speculate for its first minute

**Symptom.** Of [33 ledgers](other-ledgers.md), not one committed in one round. **Cause.** Five nodes queued for the
sequence's first block, so each first call took over 500 ms, and one such run barred its statement for a minute.
**Fix.** That wait does not count, and a bar takes two slow runs in a row.
**Test.** `TestOneSlowRunLeavesTheNextSpeculative` in `internal/sql`.

## The guides' own commands failed

**Symptom.** Followed word for word, the change feed's guide gave a syntax error, since `CREATE SUBSCRIPTION` had its
clauses in the wrong order. Its dump did not load if the table was [audited](audit-log.md). The HAProxy example did not
start under a limit of 20,000 open files, and failed connections for a second where the guide said that it failed none.
**Cause.** Each had been tried by hand, in a form that differed from the text. **Fix.** The commands, and the dump.
**Test.** `clients/run.sh subscriber` runs the guide's commands. The HAProxy example has no test.

## Faults that applications and PostgreSQL's regression suite found

| Symptom | Cause |
| --- | --- |
| `ON CONFLICT ON CONSTRAINT` skipped the policies for SELECT | Only a list of columns counted as a read. |
| One recursive policy made every DROP in its database fail | DDL planned views with their owners' policies. |
| River's test of an advisory lock failed | `ROLLBACK TO SAVEPOINT` kept the advisory locks taken since. |
| `SET CONSTRAINTS name` deferred too many | It took every constraint of that name, in any schema. |
| A second `USING` in one ALTER TABLE saw the first one's new values | Each rewrote the table by itself. It is now refused. |
| A query of WITH RECURSIVE could read a table in place of a later query | Later names were not in scope. It is now refused. |
| pgledger's transfers failed once composite columns came | A row of parameters stayed text when it was a function's argument. |

The cases are in the scripts of `internal/sql/sqltest/testdata`.

## A range was called healthy before its followers knew its new voters

**Symptom.** Three nodes grew to five. As soon as every range was `healthy`, two of the first three lost their disks.
In 4 of 46 such runs on real processes, some ranges never had a leader again. No data was lost, but only `recover`
could have gone on. **Cause.** The leader called the range healthy once it had applied the end of the joint
configuration. Its followers heard of that commit with the next periodic update. Until then they needed a majority of
the old three voters. The simulator missed it, as its tests looked every 100 ms and then waited 500 ms more.
**Fix.** The leader proposes one more entry, which carries the commit index, and the range is healthy only when every
follower has stored it. **Test.** `TestARangeIsHealthyOnlyOnceItsFollowersKnowItsNewVoters` in `internal/sim`.

## A second reading of the regression suite found two wrong answers among its errors

**Symptom.** `to_timestamp('…56.05', '…SS.FF1')` took the fraction for five tenths before any rounding. A call that
fitted two overloads exactly, one of them variadic or with a default, ran whichever came first. **How we found them.**
Neither was among the suite's differing results. The first stood next to an error with the wrong code. The second
showed when we wrote a test for a call that had failed as ambiguous, and added an argument of the exact type.
**Fix.** A fraction is scaled by its own length, and then rounded. A routine that is not variadic comes first, and any
other tie is `42725`. **Also.** `pg_locks` had no row for an index build, and pg-boss takes that to mean that the build
has died. MERGE with only DO NOTHING asked for no privilege. The suite's runner sorted every result, so it could not
have seen a wrong ORDER BY. It now can, and the 12 results in another order are all ties. **Tests.** `spellings.sql` and
`locks_test.go` in `internal/sql`.

## A new voter had the best log, and took itself for a learner

**Symptom.** Seed 40009427, one of 102,000, left three ranges without a leader for good. No data was lost. **Cause.** A
range's only voter committed a joint configuration by itself. It then lost power, and with that some later entries which
it had sent but not synced. The new voter had those entries, so it refused its vote. It had not heard of the commit, so
it took itself for a learner and never stood. **Fix.** A candidate that a new voter refuses tells it what has committed.
Learners already did that for candidates. **Wrong guess.** We first suspected the latest changes to health and to
catching up, but no leader was left to run either. **Test.** `TestACandidateTellsANewVoterOfItsPromotion` in
`internal/kv/replica`.

## A learner with a log and no rows kept a lone voter from standing

**Symptom.** Seed 40010033, of the same 102,000, left a range without a leader for good. No data was lost. **Cause.** The
range's only voter lost power before it had synced an entry that its learners had stored. One learner lost power too, and
kept the range's log but not its state. A learner's log sets no minimum electable log, but without its state this one
could not tell that it was a learner. Such a replica asks whoever polls it for a snapshot, but it did so only when polled
by its id, and a lone voter polls nodes. **Fix.** It asks in both cases, and the next poll finds a learner. Ignoring such
a log would be unsafe, as it may be a later voter's, and the lone voter an old copy. **Test.**
`TestALearnerWithALogAndNoRowsAsksALoneVoterForASnapshot` in `internal/kv/replica`.

## A restore failed while the archiver finished a segment

**Symptom.** `TestAnyMomentOfTheArchiveIsRestored` failed once with "cannot list the backups". **Cause.** The library
reads a folder's names and then looks at each file. The archiver renamed its temporary file in between. **Fix.** Such a
listing is made again. **Test.** `TestAFolderIsListedWhileItsFilesAreRenamed` in `internal/server/backup`.
