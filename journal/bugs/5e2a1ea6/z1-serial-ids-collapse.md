# Z1, KB36. Transfers with serial ids collapsed after a loss, a return or a cold start

Status: fixed on nodes that get their cores. An independent test under load found it.

**How it showed.** At 400 to 1,000 transfers a second, with CPU to spare, clients in other regions waited 12 s or for good.

**Cause and fix.** Groups and exact commits refused each other, and three more loops lay behind that one.
[The journal](../../groups-give-way.md) has each, with every run. A cold start had [six more causes](../../cold-starts-of-serial-ids.md),
of which the first was a queue of all nodes for the lock of the sequence's row.

**Test.** `TestTransfersWithSerialIdsOutliveALossAndAReturn` in `sim`. If the executor sends nothing back, its four seeds wait over 10 s, and
with the fix at most 2.8 s. The simulator has no real sequences, so the other three changes have only tests of their parts, in `sql/sequence`
and `kv/admission`. `TestALossSoonAfterAColdStartOfSerialIdsStopsNoRangeFor10s` was expected to fail. Lacking sequences, it needs 90% of the plain peak.
Its longest wait was 11.8 s, and 5.1 s without exact commits, in one run of each. That is beyond half of the peak, and so [the known issue of nodes with no CPU to spare](../k21-promise-3-needs-cpu.md).

**Cost.** A transfer that is sent back has lost a trip. While a schedule is strained it lasts up to 5 s, and a bulk statement, a new process or
an altered sequence waits for its end. If over 128 calls on a node wait for a schedule, one-shot transactions get `53000` after 600 ms.

**Tests of the cold start.** Each of these was seen to fail without its change: `TestARenewalThatAnotherHasMadeDoesNotQueueForTheLock`,
`TestACrowdTriesTheScheduleOnceBeforeItsNextReservation`, `TestARerunIsRefusedBeforeItsClientGivesUp`, `TestABusyLeaseFollowsALastingShiftButNoBurst`,
`TestAnExactCommitTakesOneRoundSoonAfterItsWitnessIsLost` and `TestTheMissesOfOneStallHoldNoCallBack`. The lead's slower fall has no test.
`TestAnAttestedExactCommitOfAWokenGatewayIsRefusedAsLate` checks the order of commits, but passes even if a witness raises no timestamp.

**Known issue.** While a host took much of the CPU, such a load collapsed from its cold start, with waits of 58 and 64 s.
After [a theft of 12 s](../../results/2027-01-09-promise-3.md#serial-ids-after-a-theft-of-cpu) none of those loops showed, but the backlog drained slowly.
No test is expected to fail, since the simulator has no real sequences. To see it, run [the serial command](../../cold-starts-of-serial-ids.md) with a busy loop on each of its cores for the first 12 s.

Since [logins without TLS have a share](../../room-in-a-loss.md), the simulated loss after a cold start has longest waits of 3.8 to 5.8 s in 40 runs. Its test is now an ordinary one.
