# A second reading of changed tests

A fault test may be replaced only by one that is as strict. Somebody who had not made these changes read them.

## From 4d8c395d to ef833857

| Change | As strict as before? |
| --- | --- |
| The simulator's logins no longer scale their share by a node's slowdown, and one that was given up is not charged to the share. | Yes. `pgwire` made both changes in the same commit, and the scaling is now the real scheduler's. But see below. |
| A read by a job with a reservation is judged before that job's own commit. | Nearly. The rule that is checked at each commit no longer notices a rival at that very nanosecond. The check of all served reads at the end still does, as it puts the read after every other commit of that timestamp. |
| `TestALoadInOrderIsWrittenOnce` counts bytes, and not files. | No. A tenth of slack let two of its twenty flushes be written again, and a metric of zero passed. The slack is now a fiftieth, where 0.5 to 0.9% is used, and zero fails. |
| The bug that is planted for `TestRowsThatAreLockedTogether...` returns a later time, where it left out `ServeRead`. | No, but nothing is lost. It trips only the test's first assertion. The commit that wrote the newest row has already raised the floor, so that call is a second guard, which no test covers by itself. |
| Two bugs in notices replace `n.number >= number`, where they replaced `n.above >= at`. | Yes. They are the same two constants in the same condition, for the same tests. |

## A login that is given up

The simulator had always charged such a login only the exchange, which is a sixth of a whole plain login. We measured a lone node of ef833857 with two
processors, on a busy machine, over three runs of 3,000 connections.

| | The node's CPU |
| --- | --- |
| A login, and six prepared statements | 201; 187; 177 µs |
| A connection that is closed before its first message is whole | 111; 103; 109 µs |

So the model now charges 60%, before the queue. Of the tests that CI runs, only `TestSurvivorsOfALossAtThePeakGoOnCommitting` then missed. It committed
122 transfers a second in place of 182, and needs 141. Its clients went on timing out and connecting, 280 times a second, for 20 s after the load had
fallen to a quarter. That resembles the loss under TLS on real processes, which the cheaper model had hidden. The `TestOverload` scenarios were not run again.

## "That test can pass only by luck"

The arithmetic in [K21's page](bugs/k21-promise-3-needs-cpu.md) is right, and leaves out the logins, which only strengthens it. It shows that no order of
admission passes at today's costs. It does not show that no design can. The 335 ms for pings, elections and probes are what this code takes, and taking over
by node would cut them. So the test stays, as an expected failure.

## From ef833857 to dc9547d4

| Change | As strict as before? |
| --- | --- |
| The tests of gathering and of `network/poll` are gone. | Yes. So is their code, and no other assertion went with them. |
| The planted bug "a lease leaves no room for a pause" matches shorter text. | Yes. It removes the same margin. |
| The case of a plain refresh is an ordinary test, and no longer an expected failure. | Stricter. |
| `TestARefreshKeepsOutNobodyElse` lets a reader pass only `CONCURRENTLY`. | No. Promise D33 was given up for serializability. |
| The lab's test of a one-way cut connects first. | Yes, and `TestOneWayPartition` covers the handshake. |
| The supervisor's tests moved. They allow 1.9 to 2.9 s of CPU for 1.7 to 2.5, and a minute for a stop for 5 s. | Yes, in effect. A child that is missed or counted twice still fails, and so does a process that is not woken. |
| [The relay's tests](one-relay.md) moved. | Yes for cuts, resets, handshakes, bytes and the least delays. No for the rest, below. |

The relay's tests lost more than their upper bounds on time. None now shows that a small message waits 250 ms behind bulk data under a cap, that the other
direction does not, or that a cap can be lifted. The code still has that queue. A sender may get 128 MiB beyond the window taken, where it was 2. And none runs
a relay out of files, although one kills it.

## Changes to the outside checks

The checker made these, and nobody else has read them.

- **D28** waited for an invalid index, which a table at rest no longer shows. It now writes the table first, with the same limits, and also kills three builds on a table at rest.
- **D33** allows the readers of a plain refresh 5 s in place of 1, since they now wait for it. That is looser, as the promise is. D91 is new, and fails at ef833857.
- **D49** harmed every file of a backup, and demanded that `verify` fail. The new file `begun` only claims a number. The test now demands a whole restore with it gone or damaged.

A later reader found D28 stricter, D49 as strict, and D33 looser as its promise is. That reader also read two changes that the tables above had missed.

- **41189625** disarms a hook once the statement under test has returned. It is as strict.
- **620cec0d** let the tables of two tests of work ahead rest first. That was looser: it kept the test off the stepwise CREATE INDEX, where it failed.

## From 5e2a1ea6 to 47fc9ed4

Where the answer is no, the reader made the repair, and nobody else has read that.

| Change | As strict as before? |
| --- | --- |
| `sim/migrations.go`: the check of the history has lost every excuse for a stopped clock. Stops last up to three minutes, on two machines. | Stricter. |
| There, a bare `Latest` may be behind for 4 s after most time servers have stopped. | Stricter. The one scenario with such a stop excused every node for good. |
| There, a bare `Latest` may be a further minute behind after any stop of over 2 s. | No. That is for a cold start, and it also applied where there was none. It now needs another node to have been without time. |
| `migrations_test.go`: the frozen successor's pings are late and not lost, the handover starts during the stop, and a second write waits for the lease. | Yes. The old write is still there. The other scenarios only have a constant renamed, which is 300 ms as before. |
| A rerun is dated by its order's arrival, if its node had stopped within 2 s before that (4b5c5779). | Yes, in effect. That is the promise, as a client sees one request. It gives up a stronger demand only in the seconds for which 5e2a1ea6 had its excuses. |
| A late copy of a committed job's read is not judged (49291e12). | No. Any answer passed. It must now be exactly the rows before the job's commit, or exactly those after it. |
| `sim/login.go` turns a connection away in a storm, when more than four wait to be accepted. | Yes. `pgwire` does the same, by the same scheduler and constant. That client waits until it gives up, and no limit has changed. The model charges nothing for the kernel's dropping of the packet. |
| There, every test pays for a login that is given up. | Stricter. |
| `stoppedclocks_test.go`: four expected failures are ordinary tests. The keeper of two nodes is judged by a snapshot, and not by its bare `Latest`. | Stricter. |
| There, `readAfterNoticing` no longer checked that the node had yet to notice. | No. Its two tests could have passed without their case. a7ef4a7b has put the check back. |
| `subscription/guide_test.go` moves three more kinds of object. | Stricter. |
| `TestARefreshKeepsOutNobodyElse` no longer has a reader of the view pass a concurrent refresh. | No, as [KB12's fix](bugs/5e2a1ea6/kb12-concurrent-refresh.md) gave that up. But no test said any more what such a reader gets. `TestAViewsUserWaitsForARefreshOrSeesAWholeView` now does, and the old test checks its answers. |
| D33 allows the readers of a concurrent refresh 5 s in place of 1. | No, and it cannot be, for the same reason. It is the plain refresh's limit, for one that takes 4.5 s. Writers still get 1 s. |
| `TestABatchJobStopsNoMoreThanItMust` demands a commit from a role that may only insert. | Stricter. It checked no rows, and nor did `TestOldKeysAreDeletedBesidePayments`, `TestAReportUnderALockKeepsItsSnapshot` and `TestSharersAndAdditionsTakeTurns`. All four now do. |
| The subscription's tests skip under `-short` before they start PostgreSQL. | Yes. They did so already when they built their node, and CI does not use `-short`. |
| `TestANodeStartsOnADiskWithNoRoomAndNoBallast` skips where files cannot have holes. | Yes. The test is new, and only `ErrUnsupported` skips it. Nothing tests that start on such a file system. |

## From 47fc9ed4 to 9ea81aa1

The reader's own changes, which [the audit's page](audit-of-the-tests.md) and the table above name, are left out. Of the changed tests that have no faults, only
those below were read.

| Change | As strict as before? |
| --- | --- |
| `TestARebuildWaitsOnce...` puts its REINDEX in a block. | No. Nothing then limited a lone one's waits. The old test hangs, as the migration behind it now gets the turn between two steps and never commits. `TestALoneRebuildWaitsOnce...` has it commit, with the old limits. |
| `TestABatchJobFinishesBesidePayments` has a job on a few rows commit, where it got `40001`. | Stricter for the job. But that row alone showed that a short scan stops no payment. `TestAShortScanThatLosesOnceStopsNoWriter` now does. |
| Scenarios, and the losses under load, run with witnesses under every seed. | Stricter. Those that count trips allow for the witnesses' trip, and run again without witnesses under their old limits. |
| Thirteen scenarios run without the ranges for attestations, through `withItsOwnRanges`. | As strict, but no longer as a real node runs. See below. |
| After a loss, a range for attestations is read and not written. | Yes. It has no rows, and every other range is still written. |
| `TestFiveVotersOutliveTwoNodesAndARestartAtOnce` and the tests of KB19, KB25, F4, TA2 and a role's flood are no longer expected to fail. | Stricter. The first runs 64 seeds, where it searched up to 1,600. |
| KB14's test leaves out a lost position with the new history's very tag. | No. That part of the bug is open, and had no test left. It has one again. |
| `TestTheFeedFollowsTheSchema` expects the order of the statements. The tests of overwritten rows tell trails by a cascade. | Yes. All still demand exact rows, with trails and without. |
| `TestALargeTransactionVouches...` takes the tag off before it counts back. | Yes. They are the same positions, and the same refusals. |
| `TestNobodySeesAPart...` lets a plain read pass, and counts exactly 1,900 changes. | Stricter. That read must give the old rows, and one that locks is still refused. |
| `TestTheEndOfAJointConfiguration...` expects a growth to be applied after a sync. | Yes. It demands the stored commit index as before, and also covers a swap. |
| Six tests of the gate have a locker that has changed the schema. | Yes. Only such a locker still goes ahead of a writer, which must get `40001` as before. |
| `TestLockTableKeepsOutEveryWayToInsert...` has the locker wait for the early writer. | Yes. The locker must then see that row. Its twin still demands `40001` across nodes. |
| `TestAVariableKeepsEachValue...` assigns to a renamed field by its old name. | Yes. The row is the same, and the new name must fail. We did not ask PostgreSQL. |
| The override's test kills the node with the last copy, where it removed it. The tests of placement date their traffic. | Yes. The symptom and the answers are the same. |
| `TestLateExactCommitsHalveAGatewaysCalls` spreads its misses over two periods. | Yes, for the new rule that only lasting misses count. The assertions are the same, and a new test covers a single stall. |

We ran twelve of the thirteen with the ranges for attestations, and ten failed. In nine the message is about a count, or a step that waits behind a filter, which
more ranges would explain. We did not trace those. **The tenth is a real failure.** In `TestReadersOfALargeRowOnASlowLink...` a lone reader of a row that takes 5 s to cross
its link was told after 10 s that the cluster cannot serve it. The leaseholder had called itself sick, as unable to replicate. At 447b9407 that showed in seed 2, and in 1 of
60 seeds. Without those ranges it showed in none of 60. It has been [fixed since](bugs/5e2a1ea6/lone-reader-on-a-slow-link.md).

## From 9ea81aa1 to a9c128c8

Changes that only add tests, cases or assertions, or move code, are left out. The reader made the one repair, and nobody else has read that.

| Change | As strict as before? |
| --- | --- |
| The expected failure beside lossy links searches 400 seeds, where it searched 160 (554b44a4). | Yes. The first 160 are the same, as are the faults and the 10 s, and any other failure in a seed that is run still fails it. At 35393b47 the stall showed in 7 of those 160, first among seeds 17 to 32, so the test passes there without the change. More seeds only make it harder to call the bug mended. |
| The planted bug that counts no lost probes had come to be hidden by the pings' breaks (d7a548f1). | Yes. The old test is unchanged, and a new one lets the pings pass. We did not run the planted bugs. |
| The readers of a large row run with the ranges for attestations again. Their planted bug is in another line. | Stricter. That bug still makes `sentLargeReplies` always false. |
| The expected failures of TP2 to TP5, TO2 and TR1 are ordinary tests. | Stricter. Each demands the right answer, in more cases. TP5's locker may wait 20 s in place of 0.5, but the writer stays open all that time. |
| So is that of TP6. | No. It counted the claimed rows without naming them, and sent no payment. `TestAWorkerClaimsTheRowAfterASharedKeyAndStopsNoPayment` has the old case. |
| The expected failures of a look-up with an expression, and of N11, demand the right answer. | Stricter. What is still open of each has a new expected failure. |
| The expected failures of KB14 and KB15 run with the machine's memos off. | Yes. That is the part that is still open, and the answers are the same. |
| `ship`'s test network keeps each sender's messages in order. | Not quite, but the old test was wrong: it demanded a reply where an unknown outcome is right. The assertions are the same. All those messages are of one class, and the simulator still reorders them. |
| `TestAWithheldTableAnswers...` gives its reads a `lock_timeout` of 20 s in place of 1 ms. | Yes, for a wait on the parts, as nothing ends that meanwhile. A short wait that ends by itself would now pass. |
| `holdTurn` repeats its ROLLBACK. | Yes. It does so only once the holder has been ended, and stands for the closing of its connection. |
| A subscription's feed must have 2,001 changes, where it had 1,900. | Yes. The count is exact, and is that of the source's four statements. |
| The schedules of locks have six more seeds, and wait for their last commits. | Stricter. The old recorded answers are untouched. |
| `fork`'s model gives the list of admitted nodes, where it said who was removed. | Yes. It follows the interface, with the same assertions. All its nodes count as having been ready. |

This reader also read all that has changed in these since 5e2a1ea6.

| Change | As strict as before? |
| --- | --- |
| `sim/wire.go` lets a late copy of a committed job's read see the job's writes. | Looser only by that one exact state, in an answer that nobody waits for. |
| There, a node's time is judged by what it would attest, and an attestation's prepare is not a client's attempt. | Yes. The attested time is never above `Latest`, and those keys have no rows. |
| `sim/migrations.go` excuses no transaction, and allows for a cold start only if another node had no time. | Stricter. Its new allowances are for a bare `Latest` alone. Stops of exactly 300 ms were half of the random ones, which now have any length. |
| `verify` draws from the lone sequence through other nodes for 3 s in every 25, where one draw in 500 did. | Yes, in a run of the usual length. The checks are the same, and such draws are 15 times as many. A run of under 22 s has none. |
| `ledgercheck` fails a late recovery on a starved machine, and a hung payment whose node was not out throughout. | Stricter. Nothing that failed before can pass now. |

## From a9c128c8 to 706579ef

The reader ran nothing, and made no repair. 99184b57 and df6768fa only add a test and an assertion.

| Change | As strict as before? |
| --- | --- |
| Two cases of `TestAnUndoneWriteHoldsUpNoLockTable` fail on a new key, where they failed on a stored row (b1e5a09d). | No, as [TV2's fix](bugs/5e2a1ea6/tv2-undone-write-deadlocks-a-locker.md) gave that part of TP5's up. The old cases were right for PostgreSQL. A new test has them, and demands that the locker waits and that both commit. No expected failure shows that wait. |
| `TestNobodySeesAPart...` sets its sequence to 7 and demands 8, where it demanded more than 7 (5826ec5a). | Stricter, and the old test was wrong. Nothing had drawn from that sequence, so only TT3's leap took it past 7. Now a leap fails, and so does a restart that is not undone. |
| The rounds of `TestAMarkHoldsThoughItsPoller...` have moved to `pollBesideAWriter` (cbd163e0). | Yes. The five cases, three rounds and statements are the same, and so are the two answers that it reads. |
| There, the writer has less work in later rounds, and TV1's expected failure tries 300 rounds in place of 30 (706579ef). | Yes. The ordinary tests run only the first three, which are unchanged. More rounds only make it harder to call the bug mended. |
| `TestASurvivorForgetsTheSplits...` is expected to fail (90318de3). | No. TQ1 is open again, as its fix [lost commits](bugs/5e2a1ea6/tw1-leap-overrides-a-sound-range.md). All the old demands follow a restart of the gateway. But they also follow a new wait of 40 s, so the other survivors have 80 s in place of 40, which TQ1 does not call for. No test would notice if the leap came back. |
| `TestAWorkerClaimsTheRowAfterASharedKey...` is the last reader's repair (2b342ed4). | Stricter. It only adds a test, which names the row. The payment may wait 20 s, but the worker stays open all that time. |
| `TestATableWithNoColumnsIsFollowed` is expected to fail (1339352b). | No, as OL11 is open. It demands that bug's very message. Another error fails it, and so do rows that are left out with none. |
| `TestNotificationsOfOneTimestamp...` sends 500 more, and limits the spans (d9ae1973). | Stricter. The count is exact, and the first two must come in the same order. |
| `TestTheFeedSendsAStatementsRowsInTheirOrder` has moved, and is an ordinary test (e1554284). | Stricter. It has a second case, and a cascade's order has a new expected failure. |
| There, `TestManyAdditionsToAWideRow...` gives `NewTrail` a further argument. | Yes. It follows the interface, with the same limit. |

## From 706579ef to d4729bc3

The verdicts are model-labelled. Changes that only add tests, cases or assertions are left out. The reader made the repairs, and nobody else has read those.

| Change | Was the old test wrong? | As strict as before? |
| --- | --- | --- |
| A stopped node's bare `Latest` may be a further 200 parts in a million of the stop behind (5dd637ad). | Yes. See below. | Looser by just that. The check of the history still allows nothing. |
| `TestD73RangesNeedNoCare` has 80 clients, where it had 4 (b9f7f17b). | Yes, for the split. Since reads wait for witnesses, four clients make a tenth of the 500 requests a second that it needs. | No. The lease also got the heavy load, although it is to follow a light one. It has its four clients again, and the test passes. |
| `TestANodeThatStopsWritesItsQueuedAuditEntries` tries up to five times, if the stop took 3 s (54628378). | Yes. A stop gives its entries only that long, as the cluster may have no majority. | Nearly. The count is still exact, and a stop took under 0.5 s in our four runs, so a short count fails at once. A flush that hangs only now and then would pass. |
| `TestTheFunctionsOfSlotsAreAudited` looks only at entries whose detail is the slot's name (c10902d4). | Yes. A failure now has a second entry, which a new test demands. | No. Any stray entry passed. It now leaves out only those of the failures. |
| `TestSkipLockedLeavesARowWithASharedKeyUnlocked` repeats a claim that got no row (18be0931). | Yes. Its own last ROLLBACK may not have released that row yet. | Not quite. A claim that wrongly skips a free row only at times would pass. No view shows when a row's lock has gone, so we left it. What it demands of the shared row is unchanged. |
| `pollBesideAWriter` polls in a function, and gives the writer less work in its second and third rounds (86f28f21, b2f7fddf). | No, but on a slow machine it could miss its case. | Yes. On the code from before b39468f9, all five forms of the older test still failed, in 3 of 3 runs. TV1's expected failure is an ordinary test of 13 forms. |
| `TestADeleteByAKeysLastLetter...` must commit within eight tries beside steady inserts (7ecd597c). | Yes. It waited for an insert before it committed, so no fence could have helped it. | Stricter. It demanded `40001`. |
| The tests of outgrown folders first wait until every range has spread, and `fork`'s model says that they have (2f267a6d). | No. | No, as a part of [TL3](bugs/5e2a1ea6/tl3-resumed-founder-rejoins.md) is open again. That has an expected failure, and a new test has the plain old copy. |
| The expected failures of TQ1, TV5, OL11, C7 and SL16 demand the right answer. | No. | Stricter. TQ1's extra 40 s are gone, and both of TV5's casts are in a script. What is left of C7 and SL16 has new expected failures. |
| `TestFindingARowsOldEntriesRunsAnOwnersCodeAsThatOwner` has become an expected failure of one DELETE (4471e036). | No. | No, as that part of [OL12's fix](bugs/5e2a1ea6/ol12-delete-runs-an-indexs-code.md) lost rows and was undone. It names its symptom. Nothing checks any more that TRUNCATE calls no such function. |
| A range with a freeze in its log is overtaken by a later split, where it was not (ee93c301). | Yes. It demanded the rule that left a part of TQ2 open. | Yes. A merge that explains its descriptor, and a frozen range, have cases of their own. |
| `loseTheOthers` names the missing nodes in its order (5a1371a9). | No. | Yes. It follows the interface, with the same assertions. |
| C7's case of changed publications must stop the subscription (0459b79d). | No. | Stricter. What is left has a new expected failure. |
| `TestNoWaitGetsALockWhoseHolderHasEnded` is gone, as a new test took its file (f340a3aa). | No. | No. It is back unchanged, and passes. |
| UB7's expected failure is an ordinary test, whose copies are taken at once and after 1.5 s (bf532827). | No. | Stricter, but it had lost its own copy after 300 ms. That is back, and passes. What is left has a new expected failure. |
| The planted bug of a survivor that has left a range replaces a named constant (ac25a66f). | No. | Yes. It removes the same assignment, for the same test. We did not run it. |

### The allowance for a stopped clock

A stopped node's bounds do not move, so it misses all that the time servers count meanwhile. In a stop of length d, a machine's clock counts up to d and 200 parts in a million.
The simulator gives a third of its nodes just that rate, so three seats can have it, and then `Earliest` gains that much. No node that is cut off can know of it.
So an allowance of d was wrong, and none below the new one would be right. The stopped node's own rate does not count. Once it wakes, its upper bounds gain at least 800 parts in a million, which outruns any counter.

A time server may also steer by 500 parts in a million, so the strict bound is 700. It steers towards the middle counter, so that three of them seldom gain by it together.
The allowance leaves that out, and so errs on the strict side. Seed 940009307 misses the old one by 94 µs, and passes the new one, which adds 2.5 ms.

### What the reader's runs found

- **A test that could fail by chance.** One form of `TestAMarkHoldsThoughItsLockIsGivenUpEarly` counts the events, gives up its lock, and then writes. With random pauses between its messages
  the writer committed in between, and it rightly got `40001` in 2 of 4 runs. Such a round is now repeated, if an event has indeed come since the count. Its mark is checked all the same.
- **A fix that was not whole.** The steps of [TX1](bugs/5e2a1ea6/tx1-lost-shared-lock-is-not-reported.md) still showed that bug in 2 of 4 runs.
- **Two more failures by chance.** `TestAnOldCopyKeepsTheRangesThatNoOtherNodeHasBeenGiven` failed in 4 of 12 runs under the race detector, with six processes on four cores.
  In three, a node gave up closing its files after 3 s. A real one then exits, but in a test the next start finds them locked. Any test that restarts a node could fail so, and they now have 30 s.
  The fourth, and 4 of 14 further runs, had reached the state of [UB7](bugs/5e2a1ea6/ub7-recover-drops-a-copys-last-commits.md), as the table was split off only after the copy. It now has its range before that.
  The assertions are the same, and ten crowded runs of both sizes passed.

## From d4729bc3 to 2a5c898d

| Change | As strict as before? |
| --- | --- |
| Tests follow renamed packages, types, fields, metrics and notes (ce1914aa, 94ee8b47, 6e66e547, 4c890825, 3b5112cd). | Yes. No assertion changed. |
| `TestFramesForATransfer` counts once its clients have logged in, and fails on too few messages (e3df16b1). | Stricter. |
| New guards, releases and cases are added to existing tests (868289df, 6ea83656, fb445f63, 77e6cdb8). The proxy's example has shorter times (5296baf7). | Stricter. |
| `TestAHolderCommitsOnlyIfItHasKeptItsLock` replaces two tests of lost locks (9c74a00a). | Stricter about lost locks, since its rival leaves no trace. Three cases that committed after a failover now get `40001`, which is the new rule's price. The case of an addition that waits for a sharer was dropped. The reader put it back (ad462a6d). |
| One random plan in sixteen takes a witness from another region, and KB10's expected failure is an ordinary test (83a8c745). | Stricter. It demands both the right answer with the option, and the stale one without it. Those seeds no longer replay their earlier runs. |
| The tests of a leftover compare values, restart once more, and have two more cases (84ec0027). | Stricter. But UB7's expected failure, a commit on both sides of the split, still loses that commit, and is now a test of a documented limit. |
| Two tests of trails count bytes, where they looked at a cascade's order (cf733d46). | Yes. A megabyte that is overwritten shows in the bytes, and one test demands both answers of that measure. |
| The expected failures of KB14, KB15, KB17, KB18 and KB69 demand the documented answer (0a345a83, b88cd637). | Yes. The steps are the same, and any other answer fails. |
| TV4's test is an ordinary one, and no longer forces its race with a second table (d2919c16). | No, at first: it showed the bug in about one run of three. It now plays eight rounds (2a5c898d), which would all miss in about 4 runs of 100 at that rate. What is left of TV4 has no test. |
| UB2's test lets a second pass before the folder is put back (b88cd637). | No. The reader ran it with the old timing, and the commit was still lost in silence. The guarantees state that limit. The reader added a test of it, with the old steps (b59d7b94). |
| The simulator can compare timelines in handshakes, and its rules ignore a node whose history a scenario has forked (b88cd637). | Yes. Both are off unless a scenario asks for them. |
| KB40's expected failure became an ordinary test (1e6aa062), and that was reverted with its fix (67c7c4cc). | Yes. The tests are exactly as before. |
| A test of cursors demands that their rows are counted, where it demanded a refusal (9524ef02). | Yes for the counting. It no longer shows that many cursors are refused, since they now take short pages. |
| Four tests of indexes on routines expect that nothing is called (861d4e55). | Yes. The expected failures of OL12 and UD3 are ordinary tests, and the others lose the records or change the function, so that a call would still show. |
| `TestASharerIsStillHeldToTheColumnsThatItHasRead` is gone (528e084e). | Nothing is lost, by its author's word: it was new, and passed with its rule taken out. So no test is known to cover that rule. |
| `TestWorkAheadIsRightWhateverHappensAtAnyStep` has two more changes, and compares `id, v` where it compared `*` (e870fe7c). | Stricter, but it does not compare the column that one of the new changes adds. |
| The benchmark sends transfers as an ordinary role (2c6fac55). `TestATransferAllocatesLittle` followed that by accident, and runs as the superuser again (5b9af28c). | Stricter for the benchmarks. That test has its old role and its old bounds, so nothing bounds an ordinary role's allocations. |
| The benchmark's client has new pools (adae810e). | No assertion or limit of a test changed. But the load differs: a shunned node's share is spread evenly, and a recovered node is used sooner, which is easier on the survivors of a loss. A request now waits for a connection once, where it could wait three times, which is harder. So figures of losses can be compared only under one client. |
| Each node of the rig and of `verify` has its own boot id, and disks are mounted in a namespace of their own (984b3f7a, 7b37c779). | Yes. The reader made these changes, so another read them. The checks that unmount disks still count as one machine. |

## From 2a5c898d to a2d16f61

| Change | As strict as before? |
| --- | --- |
| `TestAnOldCopyKeepsTheRangesThatNoOtherNodeHasBeenGiven` has a third case (e573ee78). | Stricter. The two old cases have the same steps and assertions. The fix only turns *outgrown* into *behind* or an exit, so it keeps more data. But that let more forks pass for plain copies, which [TL3's third fix](bugs/5e2a1ea6/tl3-resumed-founder-rejoins.md) now covers. |
| A node takes its own answer to a probe for no evidence (3bb495e5). | No test changed. The token is drawn for each process, so only a clone of a running process shares it, and that one is ready already and asks no seed. |
| The run at least thresholds skips `TestALoadInATransactionBlockIsSentInItsOrder` (3890f995). | No. Its reason was true, but the failure was KB25 itself. That is fixed, and the skip is gone. |

## From a2d16f61 to 3430ca5b

| Change | As strict as before? |
| --- | --- |
| The tests of ceilings and of demoted threads went with their features (dc356a49, a9a027fc). One test of a crowd went with the old rule of renewals (f15875c6). | Yes, for what is left. A transaction that commits, or may have, is held to the keys that it presumed to be free. One that fails is not, which is the new rule's price. |
| Planted bugs follow the code that they are planted in (27d137b8, dc356a49, 6e61c24a, 35e4229e). | Yes. |
| The simulator's world, wire, pool and client follow the product (dc66840c, 0077760f, 9ef32e76, f1ec8571, 89e7d075). | Yes. No assertion is weaker. |
| Tests of frames, room, starvation and upkeep have tighter bounds or more load (3ae6940d, 41772ea4, 6e61c24a, a72ec992, ea9ef70e). | Stricter. |
| The test of upkeep counts 200 nodes, in the long checks only (e67bbdcd, d38d4155). | Stricter there, and as before elsewhere. |
| The test of the catch-up rate has rows that hardly compress (1f1b90ce). | Yes. Its limits are the same. |
| Three set-ups keep their cases from passing by another way (b1688525, 62d63837, b66744af). | Yes. The limits are the same. |
| KB36's expected failure is an ordinary test (2adf72fc). | Yes. It plays one delay, where it searched several. The old bug showed at that delay. |
| The slow link in the test of shared rounds has a delay of 25 ms, where it had 15 (3a7ebd2c). | **No.** The same commit lets a slower link pass for sound. With 15 ms, reads now miss the test's 12 ms in 2 of 10 seeds. |
| The expected failures of KB25, UB7 and TL3 are ordinary tests, and KB40's demands the wait (96c4cbc7, 633d30f4, 40a63bdd, a50ff055). | As strict or stricter. The reader made these changes, so another read them. |
| The simulator releases no held message while the clock makes a detour (0c2c5727). | No assertion changed. The reader made this change, so another read it. |
| Three tests of subscriptions hold their copies up with locks again (81cef719), and a new test catches a planted bug of snapshots (34bf778f). | Stricter. The reader made these changes, so another read them. |

### What that reading had left out

| Change | As strict as before? |
| --- | --- |
| The checker of histories no longer held a failed transaction to the keys that it had presumed to be free (dc356a49). | No. It dropped more than the new rule gives up. It now demands that each row which is first shown after such an INSERT is of a state in which the key was free. Random runs then catch a planted bug that only a script did. |
| The test of pauses between frames became one of the pacer's verdict alone (77958a2e). | Yes. The pauses are gone. `TestOnlyABusyLinkOfABusyNodeWaitsForTheTick` has the quiet node and the quiet link, and the test of the beat has the distant peer. The rates are the same. |
| The test of a scan among pending writes has 60 seeds for 20, and decides some writes beforehand (ae05a203). | Nearly. It no longer compared a scan that has not waited, which other callers still make. It now compares both. |
| The test of compactions under a quota went with its rule, and another test reads a narrower metric (a9a027fc). | No. Nothing checked any more that a store which is behind rests less. `TestUpkeepIsUrgentOnlyWhileTheStoreIsBehind` now does. |
| The manual says that `--catch-up-rate` caps what a node is sent, "unless a range cannot commit without it". | Yes. The manual of cb830dda has the same words. |

## From 3430ca5b to 86ef11f6

| Change | As strict as before? |
| --- | --- |
| The slow link in the test of shared rounds has its 15 ms again (85db4b34). | Yes. That undoes the loosening above. |
| The starved node's case "half" is back (08506d7c). | Stricter than without it, with the same bound on p99. That node must now keep its leases, where the other cases demand that it is found sick. |
| The simulated clients divide a shunned node's share evenly, and can be sent away (8669d54c, 7d55822e). | No limit changed. The load is easier on the next node, as the benchmark's is. |
| The tests of moving ranges by load went with that feature (974c0a8e), and two planted bugs with the early recheck. | Yes, for what is left. |
| The test of allocations opens its connections first, and does not count its first round (227cab54). | The bounds are the same. It no longer sees what a session's first use allocates. It is no fault test. |
| A new test of a receiver's intake gives it 3 s to regain its rate, where it gave 2 (273d9005). | Looser by that second, since the rate now rises more slowly. |
| Tables of beats, ticks and collections have the new formulas' values (587152f5, 57c6180b). | Yes. They state those formulas, and bound nothing. |
| A new test of a member behind a sharer is gone (2573a85e). | By its author's word it repeated an older one, to which its planted bug now points. We did not run that. |
| Other tests and planted bugs follow renamed code, or have more cases. | Yes |
| The test of work ahead has two transaction blocks, which may get `40001` at their commit if a writer has passed their lock (53bace89). The expected failure of KB46 has another statement before its rewrite. | The older cases are as strict. The reader made this change, so another read it, below. |

We also read the rule that lets two near leaseholders attest a commit (5762122f), and found no fault. Each is named by its run, and the two must be on two other machines.
A range that has moved or merged refuses the prepare, and a copy that is sent again without the mark carries a witnessed time.

## From 86ef11f6 to ca711953

| Change | As strict as before? |
| --- | --- |
| The two blocks in the test of work ahead may get `40001` (53bace89). | The older cases are, and KB46's old steps are now part of an ordinary test. But the blocks were excused after any meddle that succeeded, even one on another table or after their commit. All 60 excused runs had a write of their own table under way, and the test now demands that. |
| `TestAnAttemptOutlivesALeaseholderThatWasToAttestIt` waits for the commit's version (1fb18b14). | Yes. The wait has the same bound, and the comparison is the same. We planted a late call that keeps its attesters, and the first seed failed. |
| The check of old builds has types, and one action to a line (0f94c683). | Yes. It has the same steps, pauses and comparisons, and still kills the archiver and the nodes amid payments. |
| The checker of histories holds a read that is made under a hidden lock, and is kept back, only to some state after its transaction began (a548c9fc). | Looser, and rightly, since such a lock can be lost. If the client is shown that read, it must fit all that the client is shown, which now includes an unused key. So seed 1271002417 passes only because its client was not shown the row: it was a whole transaction, which failed at its commit. Reads at the snapshot have the old rule. |
| TV4's expected failure is skipped when its race does not show (43266bb0). | Looser. It can no longer tell that the bug is mended. Each round still fails on any other error. |
| Under `-short`, slow tests are skipped, a scenario has one seed, and the random runs have 16 (f66991c3). `.ci/run` overlaps its steps (ca711953). | Yes. Only a new step of `.ci/run` uses `-short`, and each old step still runs in full. |
| Tests follow renamed types and pages (f9afe264, cdd635ff). | Yes |

## From ca711953 to e24d2dde

| Change | As strict as before? |
| --- | --- |
| D43's test makes its slots side by side (cfec8123). | Stricter. Its limits are the same, and it now demands consumers on both sides of the loss. The reader made this change, so another read it. |
| The test of repeated SYNs counts each socket once (42eb9901). | Yes. It can only count fewer, so a busy link must really have two attempts, and an idle one that has two still fails. |
| A case of shedding tells the model how many cores its node has (743f6bba). | Yes. It has the same figures and verdict, and is newer than 0.1.0. |
| `.ci/race` skips no test (20a161fe), `verify` has one more rare scenario (53629536), and the check of old builds has 0.1.0 (4a417469). | Stricter. |
| A planted bug and a lint follow a moved function (8ae8ca37). | Yes |

One change of 53629536 was read later, by another reader. `bench upgrade` now tries a refused `node drain` five times, a second apart, where it had failed at once. That is looser. The manual tells operators to
repeat it, and the known issues list the refusal. The limits on payments are the same.

## From 94960018 to 04d65825

We read every removed or changed line of the tests, the checkers, the simulator, the lab, `checks`, `clients` and `.ci`, and compared the names of all tests before and after.

### What was looser, and has been restored

The reader made these changes. Each adds a run or tightens a check, and nobody else has read them yet.

| Change | As strict as before? |
| --- | --- |
| A new test was written over `sim/outages_test.go` (12221dd8). | **No.** That removed `TestSeveralOutagesLeaveLessTimeForAQueue` and `TestOneOutageLeavesAllTheTimeForAQueue`, and nobody had noticed. Both are back unchanged, and pass. |
| `TestAStarvedNodeIsFoundWhileARegionIsAway` turned `balance_load` on, once that was off by default. | Not for the default, which nothing held to its limits. It now runs with both settings, and passed all eight cases at seed 1. |
| Two stories of a leaseholder or a gateway that stops with its neighbours ran only with near witnesses. | Not for the default. The first now has both settings. The second has a twin, `TestAFarWitnessOrdersTheCommitOfAWokenGateway`, which also stops both leaseholders. |
| The planted bug "one witness is enough" has a new mutation. | **No.** It kept the cluster from committing at all, so any story would have caught it. The mutation now only lets a round end too soon, and we saw the checker catch the stale read. |
| `TestAnAccountFitsAHandshake` allows 7 KiB, where it allowed 3. | The account has really grown, to 5,940 bytes. But 7 KiB left too little of a hello's 8 for a member with long addresses, so the bound is now 6. |

### What is looser, and stays so

| Change | As strict as before? |
| --- | --- |
| `TestAGuardFailsNoReportForWhatItDoesNotRelyOn` reads its plain join under REPEATABLE READ (e4b76bd0). | **No.** It was changed after it had failed. The old demand was right for that view, and PostgreSQL meets it. But the system cannot tell that join from one that guards rows, so such a report may now get `40001` under READ COMMITTED. That is the price of stopping a removed member, which the test beside it now demands. |
| `TestFramesForATransfer` allows the default 18.2 frames, and 7.0 on Control. | Looser for the default, by what its far witness costs. The old bounds of 14.0 and 0.5 still hold near witnesses, and the new ones have the same tenth of slack. |
| `TestAnORMsLedger` allows the default a trip for each INSERT, and runs with near witnesses. | Looser for the default, by what a key's check costs. The old counts and stories run unchanged with `late_unique_checks`. With one node in a region, a read after an INSERT also has one more trip, which could be saved. No test counts this ledger's trips with three nodes in a region and a far witness. |
| Three seeds in 32 end with a partial outage, in place of the episode that they drew. Six in seven have a far witness, and half of the stops in `migrations` are of a whole region. | No check changed, and new faults are reached. But the drawn episodes get fewer runs, and old seeds are other runs now. Seeds with near witnesses never set `GeneralEvery`, since both go by the seed's remainder by seven. |
| `checks/run memory` is new, and accepts any number of lost connections. | That is more than it needs. In two runs of its first phase, on two cores of a busy machine, no connection was lost. The first run failed, because 57 payments got `40003`; the balance showed that all had committed. The second, which was made to see that error's text, had none. We did not find the cause, and left the check alone. |

### What is as strict

| Change | As strict as before? |
| --- | --- |
| The checker of histories no longer excuses a read under a hidden lock, and four cases of that excuse are gone. | Stricter. That undoes a548c9fc. |
| The checker excuses a presumed key only for clients that ask for late checks, as the old scenarios now do. | Stricter for the default, which has `TestClaimsOfNewKeysAmidFaults`. With late checks, a key that was read first is excused like any other, but that read is still checked. |
| The sole voter's test has lost its pause, and `TestASoleVoterServesFromACopyOfItsLastStep` is gone. | Stricter. The deleted test demanded a loss, and the other now has its steps. |
| `forkAlone` starts its fork without handshakes (39ec15cc), and `timelineTeller` waits for the peer's sync. | Yes. The fork could otherwise commit nothing, and the stories would be empty. It meets the others with handshakes, under the same checks. Two new tests show that a sole voter waits. |
| The model of resumed copies is back, with 1,000 seeds. Its joiners start with four voters, and not three. | Stricter. Three now means a narrow folder, which is set aside more readily, so four keeps the old cases. The package also passed when we put three back. |
| A new check of a founder's copy at another path became an expected failure (c07f540f). A test of a snapshot hears its real leg, since zero now means an unfinished upgrade (ff8ecece). | Yes, compared with 94960018, which had neither. The fix for that copy was undone, so K4 is open there again, and its test states the right answer. |
| The test of a region that stands still has lost the half that demanded a stale read by default. | Stricter. That half also showed that the story can fail. The planted bug "a region is its own witness" shows that, and we saw it caught. |
| The other tests of near attesters, of shared rounds and of a local trip turn the far witness off. | Yes. They test what only that setting does, with the same bounds. The tests under load keep their limits with the far witness. |
| The test of shedding turns `balance_load` on. | Yes. A new test holds the default to a p99 of 300 ms under the same fault, and `.ci/long` plays nine more seeds of both. |
| Two tests of `FOR SHARE` demand the new row or `40001`. | The old ones demanded a row from before the lock, which was wrong. A skip is still forbidden, and values are now compared. |
| A leftover keeps what was committed after a discard (00421c94). | Yes. The old case demanded a loss. A new case shows that earlier rows still go. |
| A COPY that meets a locked or a taken key makes a second commit of blocks. A timeout under a savepoint leaves a failed block. | Yes. The old demands were the bugs. Both are still exact, and the second keeps its old demand for a block with no savepoint. |
| Two planted bugs, of a twin's row and of a member that has drawn, have new stories. | Yes. We saw both caught. |
| Other tests, fixtures, layouts and planted bugs follow changed code, or have more cases. | Yes |

### Tests that still demand a loss or a stale answer

None of them has a fix in the code. For the first, a hypervisor's counter of snapshots might be one, and has not been tried. For the fourth, a rising offset would lower the odds, and has not been built.

- `TestASnapshotThatNoSurvivorCanKnowOfServesItsOldRows`
- `TestAFoundersCopyThatHasServedAloneStopsAndHarmsNobody`
- `TestAConsumerThatNamesNoPositionGoesOnAfterWholeMachinesArePutBack`
- `TestALostPositionPassesIfASecondReaderWasSentTheVerySame`
- `TestAnOverrideLosesACommitThatNoSurvivorHas`
- `TestAnOverrideAbortsARecordOfWhichNoOtherRangeHasATrace`

## From 04d65825 to 000baca9

This reader wrote none of these changes, and changed no test. It read the last reader's own commits too. No seed and no time limit has changed.

### What is looser

| Change | As strict as before? |
| --- | --- |
| In `TestASharerIsNeverGivenAnOutdatedRow`, the writer locks the row before it pays, if the sharer asks `FOR KEY SHARE` (8dfdc017). | **No, and without need.** The workload changed. Five of the old cases were wrong to demand `40001` after a mere payment, where PostgreSQL gives the new row. But the other two rightly demanded the new balance, and all seven forbade the old one. We found no test that now checks the balance after a mere payment: the expected failure of IB1 counts rows, and does not look at them. The old test still passes on this code, so no bug is hidden today. Those cases should come back, and accept the new balance or, for the five, `40001`. The cases of `FOR SHARE` are the same. `TestAKeySharerIsNeverGivenTheBalanceBeforeAPayment` now has those seven cases. |
| `TestTripsAndRowsScanned` allows a queue's DELETE five trips, where it allowed four (ec5e380b). | **No, but with need.** The old limit was right for the old code. The fifth trip locks the unique key that the DELETE frees, and the page of IB2 records that cost. The limit changed in the commit of the fix, and not in one of its own. |

### What is as strict

| Change | As strict as before? |
| --- | --- |
| `TestALongWaitForALockIsRememberedWithItsBlocker` waits until a role's default has reached the waiter's node (25c6112c). | Yes. The timing of its setup changed. The old test was wrong to count on the default at once, since `docs/diagnosis.md` allows a few seconds. Every check of the wait is the same. |
| `TestWhateverReadsAheadOfItsReaderSpills` expects a late row's error from MOVE, and not from OPEN (ec5e380b, for the fix in 3c1b6f5d). | Yes. The old demand was the bug IB4. Both cases are exact, and both must spill. We did not run them on PostgreSQL. |
| `TestAGuardFailsNoReportForWhatItDoesNotRelyOn` reads its plain join under READ COMMITTED again (5936a0c1). | Stricter. That undoes the loosening of e4b76bd0, and the reader under REPEATABLE READ stays. |
| The two tests of outages before a queue are back (7bb866f4). | Stricter. The file is the same as in 94960018, and both pass. |
| The starved node is played with and without `balance_load` (93581295). | Stricter. Both have the old faults, seed and limits. We did not run them. |
| Two stories of woken machines also run with the default witnesses (e7cd74de). | Stricter. The runs with near witnesses are the same, and the new ones pass. |
| The planted bug "one witness is enough" only lets a round end too soon (f575b055). | Stricter. The old mutation also held up rounds that needed no answer. We saw the checker of histories catch the new one, at seed 3. |
| `TestAnAccountFitsAHandshake` allows 6 KiB, where it allowed 7 (dfdedd42). | Stricter. |
| `.ci/unread-tests` looks at more paths (b5795aff). | Stricter. It has all the old ones. It still passes over the tests in `examples`, the lint's layouts and `kv/memkv`, and over a change that only adds lines, such as the wait above. |
| The simulator and `kv/memkv` follow new signatures, and the layout of a key's users has a new hash. | Yes. Only names and comments changed in that layout, and its bytes are encoded as before. |
| Other test files only gain tests. | Yes |

## From 000baca9 to 517167b1

This reader wrote none of these changes, and changed no test. It read the changes and ran no test, so it has not seen any planted bug caught. It did not read the changed benchmarks. No seed has changed.

### What is looser

| Change | As strict as before? |
| --- | --- |
| A batch job's pause that begins while a recovery is timed lasts at most 300 ms, and not 6 s (8d75f038). | **No, but with need.** The workload changed after a failure, in about one seed of 500. The old test was wrong, since two such pauses break the limit of 10 s with no fault. That limit stands, and earlier pauses keep their length. But no job now begins a long pause during a recovery. To subtract the pauses from the time would have kept that case. |
| `withProxy` runs with only its script's ranges (0c16ff9b). So do three new tests of a pair of witnesses (aea3b09a). | **No.** Their checks and limits are the same, but they now run without the ranges for attestations, which a default cluster makes. So these stories never show a proxied commit with a far attestation, nor a read's time while such a range is split off. The proxies' stories should find their gateway in another way. |
| The test of a node that sends clients away calls `answerReception`, and not `answerHealth`. CA3's expected failure is merged into it (15894afd). | **No, and without need.** The old tests began with a report of health. The new one is handed the verdict, so it would pass if a sick or shedding node were called welcoming. No test names `NoNewClients` as the result of a report. VA1 is open, and has no test. |
| `fairness_test.go` is deleted with its code (33bd873b). | **No.** The product no longer evens out gateways' rates, and the changelog says so. `TestAnOverloadedNodeStaysBusyQuickAndFair` and `TestAFarGatewayGetsItsShareOfTheExecutor` keep their limits. |
| The test of a flood no longer checks that the flood's own tickets are no bystanders (5fe795dd). | **No, and without need.** It could ask `IsInCrowd` of them, as it does of the payment. The payment must still get in. |
| `TestARoutineCannotNarrowALaneByRaisingItsError` is deleted (46ad8826). | **No, slightly.** Package `ship` now tells the ticket, and its test shows what it passes on. No test now has a routine raise `53000` to show that this counts as no refusal. |
| `TestAFullNodeHoldsBackOnlyItsOwnTransactions` accepts a refusal at 300 ms or at 700 ms (22c3a46b). | **In part.** No call may wait 5.4 s any more, which is stricter. But any number may now be refused early, and no figure is literal. `quick_test.go` counts the early refusals. |
| The fixture `definers` grants its routine to a group, and not to each login (0bfaeecb). | **No, on purpose.** Two logins with separate grants are now two services, and a repeat gets `42501`. A new test demands that, and the changelog has the step. |

These tests are new, so nothing is looser than in 000baca9. But they demand less than their names say, or less than when they were first written.

| Test | What it lets pass |
| --- | --- |
| `TestABusyAccountHoldsUpNoOtherPaymentAndKeepsItsRate` | Other payments may wait 4 s in the first two seconds of the flood, and 1 s only after that. That is a real delay, and the known issues now state it. The merchant's rate leaves out the first second, and need be only 270 of a peak of 290 to 345. |
| The planted bug "a late transaction has no time to queue" is dropped (6ffec60a). | Its story did not catch it, so no test is known to guard `leastQueueing`. The other bug that was dropped, of a refusal and its members' locks, is back with a mended story (a71fa562). |
| The shoppers of `busyrows_test.go` also retry a conflict or a cancellation (36befea5). | A needless `40001` no longer fails those stories. Their limits on waits are the same. |
| `TestOneMoreRunGivesMergesOnlyALittleMore` | Its bound went from 0.05 to 0.07 with the code (ba84d38d), since the rise now starts later. |

### What is as strict

| Change | As strict as before? |
| --- | --- |
| The tests of lanes are ported to rows (46ad8826). | Yes. The loads and limits are the same. The model executor now reports its queue, as the real one does, so a lateness that it does not report narrows nothing. A new test demands just that. The test of refusals is rewritten, and has the same checks for a row, but for the delay of 0.7 s, which was the bug LA4. |
| A shipment's credit lapses after 0.5 s, and not 1 s. Late commits lower a node's limit if they are in several ranges. | Yes. Both are exact tests of rules that changed. `ranges_test.go` covers one late range. |
| `TestAKeyIsHeldAfterManyOthersHaveBeenFreed` frees its 20,000 keys in twenty statements (344abce0). | Yes. They are the same keys in one transaction, which is what the limit counts, and the bug must still show. It no longer tries one statement of that size. |
| LC1's test has a timeout of 6 s, and not 2 s (0878db6d). | Stricter. It was an expected failure. It now forbids a second timeout, and an early one too. It would pass any extra wait of under 6 s, and `-short` skips it. |
| The tests of the pace of upkeep use degrees of urgency. | Stricter. They keep the old cases at both ends, with the same tolerance, and add cases between. |
| The expected failures of CA1, CA5, DA9, LA2, LA4, LA6, OA1 to OA8, PA2 and SA9 are plain tests. | Stricter. Each demands the right answer. Those of LA2 and PA2 now tell the code under test what their shipments wait for, so they say little of real nodes. DA9 and OA7 have new expected failures for what is left. |
| A transfer may take 15.0 frames, and not 18.2, and a read after an INSERT one trip. A key sharer's seven cases are back. | Stricter. |
| The tests of queueing use `kv.Deadline`. A slow loss in the policy's test costs 10 s, where it took a minute. | Yes. The expected outcomes are the same. |
| Two tests wait until a node takes commands before `recover`. A rival in `ledgercheck` has its payer's role. | Yes. Only their setup changed. |
| CI runs fewer tests at once, and each test of a node in its own process. | Yes. The packages and the skipped test are the same. The tests meet less contention by chance. |
| The tests of shared spare lists are reverted with their code. Other tests, safety rules and planted bugs follow changed code. | Yes. "A long queue refuses nobody" and "a member waits for ever in a crowd" are new mutations under old names. |

## From 517167b1 to e1d7499d

| Change | As strict as before? |
| --- | --- |
| `TestASubscriptionOutlivesItsWorker` waits for each thirtieth of its large transaction (e1d7499d). | As strict on rows and on stalls, and **looser on speed:** the whole had 120 s, and each part now has. No promise bounds that time. The failure that led to it was not reproduced, so its cause is inferred. |
