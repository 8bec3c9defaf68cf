# An outside check of 0.1.0

Somebody who had written none of the code ran the checks from outside on 0.1.0 (e1194d8c).

## The open bugs and their tests

These are the rows of [the known issues](../../docs/known-issues.md), in their order. A test that is named here is expected to fail, unless the row says otherwise.
Those with a star were added in this check. The last section of that page, on speed and size, is judged by the benchmarks.

| Known issue | Its test, or else what shows it |
| --- | --- |
| A loss with no CPU to spare | `TestEveryRangeTakesAWriteWithin10sOfALossWithNoCPUToSpare` |
| A loss under TLS | `TestALossUnderTLSStopsNoRangeOfSmallNodesFor10s` |
| Requests time out in their pools | No test. [A benchmark](../seconds-of-a-loss.md#what-stands-in-the-way) |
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
