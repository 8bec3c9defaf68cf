# W1 to W12. Ordinary accidents that stopped payments

Status: fixed, but for W8, which is not covered here. An independent review found these at cb830dda, from other databases' bug reports. None gave a wrong answer.

| | What went wrong | Fix | Test |
| --- | --- | --- | --- |
| W1 | Idle `COPY`s took every credit. | [Credits lapse](../../waiting-outside.md). | `TestCreditsThatNoCallUsesLapse`, `TestASessionThatWaitsOutsideHoldsNoCredit` |
| W2, W3 | A stalled log hung a node, and a closed one ended it. | [A queue](../../log-queue.md), and stray signals are ignored. | `TestNeitherTheLogNorAStraySignalStopsANode` |
| W4, W5 | A vanished client kept its locks for a quarter of an hour, or for two hours behind the proxy. | [The server reads its silence](../../vanished-clients.md). | `TestAVanishedClientLosesItsLocks` |
| W6 | Slow readers took the memory. | [Read-ahead is dropped](../../waiting-outside.md#memory). | `TestASessionThatWaitsOutsideLetsGoOfWhatItHasReadAhead` |
| W7 | A held cursor failed with `53200`. | [It spills](../../waiting-outside.md#cursors). | `TestACursorThatMustKeepItsRowsSpillsThem` |
| W9 | A node whose certificate had run out said that it was ready. | It is not ready, and has a condition. | `TestANodeIsNotReadyWhileItsCertificateHasRunOut` |
| W10 | `RegionfastRegionDown` never fired if the targets had a label `region`. | The rule also reads `exported_region`. | `TestAlertsFireOnTheirScrapes` |
| W11 | `DISCARD ALL` failed in a read-only session with a temporary table. | It is no write. | `TestAReadOnlySessionCanDiscardItsTemporaryTables` |
| W12 | Cores that a running node was given went unused. | It counts them each second. | `TestANodeUsesCoresThatItIsGivenWhileItRuns` |

The review also read four mismatches, which are mended. A node follows its limit on memory. The container and the pods keep the list of peers on a volume. The unit never gives up restarting.
Four metrics now have base units. No systemd, Kubernetes or real control group was run: the limit on memory was tried with `prlimit`, and the cores with the affinity.

**The cost of W9.** If all nodes' certificates run out together, all are not ready, and the example proxy then ends the sessions that could have gone on. The alert comes 30 days earlier.
