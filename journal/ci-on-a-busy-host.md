# CI on a host that steals a third of the CPU

**Problem, and how we knew.** `.ci/run` passed at 8a55074f, and then failed on a host that stole 30 to 50% of the CPU. Four tests failed.

## The subscription's test had a race of its own

`TestASubscriptionOutlivesItsWorker` reported `42P01` for `regionfast.subscriptions`. That was the test's own message, which
asked PostgreSQL for a view of ours after another condition had never come true. The condition was that five connections at the source have
`SELECT` as their last query, one for each region that keeps the snapshot. Since 4d7a1e51 the copier's own connection ended with the same text.
In 12 runs of 12 the count went 1, 4 or 5, and then stayed at 6. So the test passed only if it looked while the count rose through five.
The copier now sends another text, and the test is unchanged.

**A wrong guess.** In our first reproduction the test's blocker held nothing up, which looked like a lost lock. Our copy of the test no longer used
that connection, so Go's collector had closed it.

### It also gave a hundred commits the time of one

The test later failed in its last wait, for `latest_end_lsn`. We guessed at a stuck worker, or at a backlog of the writer's. But the writer had stopped,
and a node held the claim. The last error, that the slot was active, is what follows the pause of a worker earlier in the test.

That wait covered the undoing of the parts, and then all 900 MB again, in about a hundred commits in turn. The position moves only with the last of them.
Of the wait's 120 s this took 75 s on four cores, and about 105 s on two beside three busy loops, with no error and no further change of worker.
We did not make the old test fail, and the failed run left no logs of its nodes.

Thirty rows of the transaction now take a value from a sequence, and the test waits for each value with the same limit. So a worker that stalls
still fails it, as does one that keeps starting again. The workload and the comparisons are the same, but the whole may now take longer than 120 s.
At first we counted only the wide rows, which left 80 s of the work in the first wait. With that version the work took about 165 s on two cores beside six or seven busy loops, and the test passed.

## The other three stalled together

They were `TestInsertsThatAreHiddenFromALargeReaderStillCommit` (`40003` on a lone node), `TestATransactionOnAHotRowKeepsItsOwnSession` and
`TestAKeyIsHeldAfterManyOthersHaveBeenFreed`. The race step dealt the tests of `server/node` to three processes, each with eleven at once, and
all three had been dealt to the same one. Their nodes run inside the process.

All these runs were under the race detector, on a machine that others loaded too. *Pauses* means that the process was stopped for about a quarter of the time, now and then for up to a second.

| How they ran | Result |
| --- | --- |
| Each alone, on two cores beside three busy loops, with pauses | All three passed. The first took 25 s, and 6 s of CPU. |
| That process's tests, eleven at once, on eight cores beside four busy loops, with pauses | Of about 110, at least six failed before we ended it. The first of the three got `57014`, and the second `40003`. A split got `57P03`, and two clusters did not form in 45 s. |
| Each test in a process of its own, twelve at once on the same eight cores, with no loops or pauses of ours, and a load average of up to 560 | All 394 passed. |
| The same without the detector, sixteen at once, with pauses | All 397 passed. |

In the shared process a goroutine waited up to 1.4 s for a processor, and a flush took up to 6 s. A commit that hears nothing for 10 s ends with `40003`,
as it must. We did not reproduce the failure of the third test, whose output was lost.

A profile of the shared process had `smp_call_function_many_cond` at its top, with 12%. The detector maps its records of each allocation above 64 KiB anew.
The kernel must then interrupt every core that runs the process, and waits for one that the hypervisor has taken away.
`GORACE=clear_shadow_mmap_threshold` has it write the records instead. Each figure is of one run, alone in its process.

| Test | Page faults | Seconds in the kernel | Peak memory, MiB |
| --- | --- | --- | --- |
| `TestInsertsThatAreHiddenFromALargeReaderStillCommit` | 528,000 to 97,000 | 2.2 to 1.0 | 412 to 433 |
| `TestRangesFilterAndCountAsTheGatewayDoes` | 1,826,000 to 133,000 | 21.6 to 5.1 | 397 to 428 |

Two earlier failures fit the same cause. `TestTheDelayDecidesWhenADeadNodeIsRebuiltAndTheRateHowFast` timed out in the INSERT that fills its table.
In `TestALiveNodeIsDrainedBeforeItIsRemoved` a drain gave up after its 3 s without progress, while every node of the process logged flushes of 6 to 10 s.

## The choice

- Each test of `server/node` has a process of its own, with eight processors, and sixteen run at once. The tests that ran one at a time now overlap, which pays for the lower number.
- `.ci/tests` and `.ci/race` bound `-p` and `-parallel`. Before, 32 packages could each run 32 tests, and the subscription's started 32 clusters of five nodes together.
- The releases of `TestReleases` are compiled in the first step.
- `.ci/run` ends with the first lines of each failure.

No limit of a test has changed, and nothing is run again after a failure.

## What more stress found

- **A needless `40001`.** `TestEveryReadUnderALockSeesItsLastHolder` failed in one of its cases whenever the transaction took over half a second. A routine validates its answers
  at most that often. If that found an answer from before a lock outdated, the transaction failed, where the check at the end of the statement would have started the statement again.
  Both now restart it. `TestARoutineUnderALockSeesItsLastHolderAfterAPause` pauses on purpose. We first took this for a regression, but 8a55074f gives the same error.
- `TestAKeyIsHeldAfterManyOthersHaveBeenFreed` failed once in a process of its own that got a tenth of a core. Its DELETE of 20,000 rows outlasted the session's 40 s. It now frees them in twenty statements.
- Two tests told a node to recover as soon as it had logged a refusal, which is a moment before it takes commands.

## What is left

Bulk work rests after each millisecond, and is credited with only 2 ms of a rest that lasts too long. So on a node whose goroutines wake tens of milliseconds late, a flush
should get far less than its share, even one that writers wait for. We read that in the code and have not measured it. It cannot explain the failures in CI, where a share of 3.2 cores leaves a flush hardly any rest.

## A simulator's test that failed by its own workload

`TestBatchJobsAmongOtherTransactions` failed about one seed in 500, and so could fail CI's 50 after any change to the protocol. Jobs pause for up to 6 s while they hold a span, and
two in a row used up the 10 s in which every range must take a write after the loss of a region. A pause that begins within those 10 s is now 300 ms at most.
At 3f2f2b49, seed 330 fails without that and passes with it.
