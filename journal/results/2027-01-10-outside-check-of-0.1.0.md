# An outside check of 0.1.0

Somebody who had written none of the code ran the cases of the earlier reviews, and every command of [the checks](../../checks/README.md), on 0.1.0 (e1194d8c).
Every run is listed, the failed ones too. **No run lost or doubled a commit, or gave a stale or wrong answer.** All failures were waits, errors, or faults of a test.

The machine had 32 cores, and other work kept its load average at 180 to 380. A run that is called *crowded* had to share all of them, and all such runs together got three to seven.
The others shared eight cores three at a time, ahead of that work, and those were often full too. So no time here is a benchmark.

## The cases of earlier reviews

These were crowded, and ran with the project's own rig, which gives each node a boot id.

| Suite | Passed | The others |
| --- | --- | --- |
| Faults | 59 of 59 | |
| Bugs | 169 of 170 | The case of lost power could not mount a disk again, here and in a second run. The project's rig gives each node a mount namespace, which keeps the others' disks mounted. With the review's own rig it passed. |
| Hunt | 157 of 161 | KB30, KB31 and KB40 fail as before, and Z1 is below. KB44 was not run in this check. |
| Reports | 12 of 12 | |
| Rights and SQL | 3 of 3 | |

A first start of all of these at once, beside three of the commands below, was stopped after three minutes, since it starved itself. Of its 54 verdicts only Z1 had failed.

**Z1 failed three of its four runs.** It cuts regions off in turn under 600 transfers a second with serial ids, and allows a wait of 10 s.

| Run | Longest wait, s | The cut or return at which it came | The generator's own worst lag there, s | Cores that a node got |
| --- | --- | --- | --- | --- |
| In that first start | 26.8 | the 1st | 1.5 | 0.19 |
| Crowded | 40.2 | the 13th | 4.2 | 0.21 |
| Beside 25 other nodes on the eight cores | 30.4 | the 3rd | 2.7 | 0.14 |
| Beside 15 other nodes on them | 9.1, and it passed | the 16th of 20 | 0.6 | 0.25 |

Where the waits were under 5 s, the generator lagged by half a second at most, and a node used about 0.3 cores. In the second run the nodes logged that they were short of CPU, and in the third that their cores were 1 to 3% idle.
So these are [the known collapse of serial ids](../bugs/5e2a1ea6/z1-serial-ids-collapse.md) on nodes that do not get their cores.

## The project's own checks

| Command | Result |
| --- | --- |
| `checks/run promises` | Each of the 16 scenarios passed, the first six crowded. Two had first failed when crowded, with `GOMAXPROCS=2`, and a third was stopped. See below. |
| `checks/run ledger`, crowded | `all`, `moving`, `adds` and `calm` passed. **`groups` failed:** three payments got no answer in 45 s. |
| `checks/run ledger operated overlap` | `operated` passed. **`overlap` failed:** six requests got `57P01` with no fault near. |
| `checks/run power-loss` | Passed, with 32,312 acknowledged transfers in seven rounds |
| `checks/run old-builds`, crowded | All rows agreed for eb4638d, a1363c0, 85308f66, 5e2a1ea6, cb830dda and 0.1.0, and with encryption for the last five. |
| `go test ./checks/clauses -slow`, crowded | 36 passed, and **D19, D43 and D77 failed.** D74 was skipped, since it needs `-older`. |
| `checks/failed-seeds` | The simulator's 47 seeds passed, as did both of `verify`, two of the promises and nine of the ledger. **`ledger 7103 groups` and `ledger 7401 all` failed,** with three and two payments that got no answer in 45 s. The two lines with seed 1 are the runs of `checks/run ledger` above. There was no time for three lines. |
| `checks/run selftest` | Passed |
| `regionfast verify` | All promises were kept. Every range took a write within 5.5 s of a loss. |

- **The crowded scenarios.** `kill-nodes` never came to a fault, as some ranges of the calm cluster took no write in 40 s. In `kill-region` the last range took a write after 18.0 s, and the cluster needed 198 s to settle.
  `kill-two-replicas` had not settled after 156 s when we stopped it. Even with no fault, the crowded clusters had a p99 of 2 to 15 s. On the eight cores, every range took a write within 1.9 s of each loss.
- **The payments with no answer** are [a known issue](../bugs/5e2a1ea6/payments-wait-long-among-hot-rows.md), but longer than the manual had said. Seven of the eight had waited 10 to 24 s when their own node was paused or cut off.
  The eighth waited 43 s between two faults. We did not trace them.
- **The `57P01`s** came three seconds after the load began, on full cores. A node with 0.02 cores to spare sent clients for a second to one with 0.09. Nodes that share full cores have stopped doing so since 743f6bba. The checker is unchanged.
- **D19** fails from us-east, at 103 to 131 ms where it allows 100. That is [the known cost of witnesses](../bugs/5e2a1ea6/witnesses-slow-a-region-of-one.md).
- **D43 was wrong,** and failed in a second run too. It made 15 slots in a row under a retention of 10 s. A slot takes 0.8 s here, as at cb830dda, where it took 0.33 s at 5e2a1ea6.
  So the slot that is to stay current was lost before its consumer began. The test now makes them side by side (cfec8123), and then passed on 0.1.0.
- **D77** saw a payment take 3.6 s beside a large INSERT, where it allows 2. Two nodes logged syncs of 1.0 and 2.1 s in that test.
  [Earlier builds](../test-runs.md) failed alike on a busy machine, and passed on a quiet one. We had no quiet machine for it.

## The repeats on e239c5e6

That build has the later fixes of hot rows, groups, shedding, liveness, COPY and `ctid`. Only six minutes were left for it, and all runs were crowded, at a load of 70 to 325.

| Run | Result |
| --- | --- |
| Faults; reports; rights and SQL | 59 of 59; 12 of 12; 3 of 3 |
| `checks/run old-builds e1194d8c`, plain and encrypted | All rows that 0.1.0 had written agreed. |
| The failed seed `promises 9203` | Passed |
| `checks/run ledger groups`, for 3 of its 8 minutes | Passed. The payments of 0.1.0 had hung later in that seed, so this does not show them to be mended. |
| `checks/run ledger overlap`, for 2 of its 8 minutes | Passed. That covers the moment at which 0.1.0 had sent clients away. |
| D77 | **Failed** again, with 3.4 s beside the same INSERT. The gateway logged waits of 0.9 s for a sync and 1.3 s for a shard, with its cores 9% idle. |
| The failed seed `ledger 291000302 overlap` | Stopped as it began, since it could not have ended in time |

The bugs, the hunt, the other commands and the seeds 7103 and 7401 were **not repeated** on it. `ledger 7402 groups` and `ledger 291000302 overlap` ran on neither build.

## The verdicts

| What was asked | Verdict |
| --- | --- |
| Every command of the checks has run, and nothing is lost, doubled or stale. | Met on 0.1.0, but for the two seeds above. Not all commands pass: `groups`, `overlap`, two failed seeds, D19 and D77 failed by a wait or an error. [The recorded check](2027-01-10-recorded-check-of-0.1.0.md) and the fresh seeds are not part of this page. |
| After a later fix, the commands that it touches are repeated. | **Met only in part.** The full runs of the ledger, which the fixes of hot rows touch most, are missing. |
| The faults, the bugs and the hunt pass, but for KB30, KB31 and KB40. | Met on 0.1.0 only with repeats: Z1 passed in one run of four, and the case of lost power in one of three. KB44 was not run. On the later build only the faults were. |
| The folders, backups and archives of every release open whole. | Met on 0.1.0 for all six. The later build was tried only on those of 0.1.0. |
| Each open bug has a line in the known issues, and a test that is expected to fail. | Each has its line. **Not each has such a test.** The table below names the others, and a command where we know of one. We did not run those benchmarks. |

## The open bugs and their tests

These are the rows of [the known issues](../../docs/known-issues.md). A test that is named here is expected to fail, unless the row says otherwise.
Those with a star were added in this check. The last section of that page, on speed and size, is judged by the benchmarks.

| Known issue | Its test, or else what shows it |
| --- | --- |
| A loss with no CPU to spare | `TestEveryRangeTakesAWriteWithin10sOfALossWithNoCPUToSpare` |
| A loss under TLS | `TestALossUnderTLSStopsNoRangeOfSmallNodesFor10s` |
| Requests time out in their pools | No test. [A benchmark](../seconds-of-a-loss.md#what-stands-in-the-way) |
| A busy account is slow to work off a backlog | No test. [A benchmark on 50 machines](../fifty-machines.md#the-sixth-cluster) |
| A loss among 1,000 nodes | No test. [A benchmark on 100 machines](../bugs/new-a-thousand-nodes-choke.md) |
| Lossy links | `TestASchemaChangesWithin10sBesideLinksThatBreakInStepWithTheProbes` |
| A schema change waits for a rewrite | `TestASchemaChangeDoesNotWaitForARewriteLateInABlock`, and `TestASchemaChangeDoesNotWaitForARewriteThatDoesMore`\* |
| A subscription's large transaction | `TestAWriterOfAnotherRowDoesNotWaitForASubscriptionsParts` |
| A transaction loses to groups again and again | No test. [The ledger's check](../bugs/5e2a1ea6/payments-wait-long-among-hot-rows.md) |
| Serial ids collapse | No test. [A benchmark beside busy loops](../bugs/5e2a1ea6/z1-serial-ids-collapse.md) |
| Three replicas are gone or rebooted | `TestABlackoutWithOneEmptyDiskNeedsNoOperator`, `TestADeadRegionAndTwoRebootsNeedNoOperator` and `TestABlackoutWithOneDeadNodeNeedsNoOperator`\* |
| A silent address in `--join` | `TestASmallClusterWaitsBesideASilentAddress` demands the wait, since no fix is safe. |
| A lone survivor waits again | `TestALoneSurvivorOfAnOverrideRestartsWithNoOperator`\* |
| Replicas catch up at 30 kB/s, and the stalls that were seen once | Nothing. They have not been reproduced. |
| Deadlocks stop busy rows | `TestClientsThatDeadlockOnHotRowsDoNotStopThemForSeconds` |
| `LOCK TABLE` stops busy rows | No test. [An ordinary test waits for it](../bugs/new-lock-table-let-writers-pass.md). |
| Interactive locks are held for their trips | No test, since the distance causes it. `regionfast bench ledger --one-by-one --for-update` |
| One node in a region | `TestACommitFromARegionOfOneNodeTakesOneRound`\* |
| `nextval` makes two trips | `TestATransferWithASerialTakesOneRound` |
| An UPDATE by key waits | `TestAnUpdateDoesNotWaitForARowThatFailsASubquery` |
| Temporary tables take turns | `TestTwoOpenTransactionsEachMakeATemporaryTable`\* |
| A role delays a `REVOKE` | `TestAnotherRolesTemporaryTableHoldsUpNoRevoke` |
| Large commits on a slow link, and their memory | `TestALargeCommitOnASlowLinkHoldsUpNoOtherInItsRange`\* and `TestOneRolesLargeCommitsLeaveRoomForAnothers`\* |
| A starved node | `TestPaymentsDoNotWaitASecondForAStarvedNode`\* |
| Go's collections | No test. [A benchmark](../collections-and-the-tail.md#what-stands-in-the-way) |
| A CPU that is clocked down | `TestANodeWhoseCPUIsClockedDownIsFoundSick` |
| A report during a refresh | `TestAReportThatBeginsDuringARefreshCanReadTheView` |
| `LOCK TABLE` gives `40P01` | `TestALockerInsertsTheKeyOfAnUndoneInsert`, and `TestAQueuedPaymentDoesNotFailAWritersLockTableSoonAfterAnother`, which is skipped if its race does not show |
| An exported snapshot | `TestAnEmptyTableIsTruncatedUnderAnExportedSnapshot` |
| HAProxy ends a client that does not read | No test, since the proxy does that. Leave a large answer unread for 14 s behind `docs/deploy/haproxy.cfg`. |
| Wrong codes and spellings | `TestScriptsOfKnownBugs` |
| A vanished client before Linux 6.15 | No test, since it depends on the kernel. `TestAVanishedClientLosesItsLocks` has the steps, with a pause of 1 s where it takes over ten. |
| Signal 34 | The case "the first real-time signal"\* of `TestNeitherTheLogNorAStraySignalStopsANode` |
| A panic beside an unread log | Nothing, since we know of no way to make a node panic. |
| A unique generated column after an upgrade | `TestAWriteDoesNotWaitForTheRenewalOfAUniqueGeneratedColumn`\* |
| Writers are slow while an upgrade rebuilds an index | No test. [A benchmark](../../docs/benchmarks.md#upgrading) |
| `node drain` is refused after a split | No test, since it lasts only until the node hears of the split. `checks/run ledger overlap` met the same refusal in a decommission. |
| A false warning while a cluster forms | No test, since it is a race on a busy machine |
| A payment waits over a second amid restarts | No test, as it was seen once. [A benchmark](../../docs/benchmarks.md#upgrading) |
