# Transactions waited over 45 s on rows that many interactive transactions lock

Status: fixed.

**How it showed.** 150 clients of a ledger with five hot accounts, some of them interactive, with no fault: in 80 s,
2,883 payments committed and 35 had no answer after 45 s. Once [sequences kept their order](k6-sequence-goes-backwards.md),
that was 1,510 and 56. After [P1](p1-whole-transfer-starves.md) was mended, a payment over many accounts still starved.

**Cause.** There were four.

- A member that had lost its turn five times in all was sent back to take locks, at the end of a long queue.
- A row that interactive transactions lock changes a few times a second, and nothing limited how many waited for it.
- The oldest transaction is first in each queue. But the holder of its row may be young, and at the end of another
  queue. A transaction with twenty rows met such a holder again and again.
- A function that locks twenty rows one by one takes a hundred trips, and could be run again 16 times.

**Fix.**

- A member is sent back only after losing its turn 13 times in a row.
- A leaseholder measures how fast each lock changes hands, and tells each waiter how long it has yet to wait. If that and
  its earlier waits come to over 20 s, it gets `53000` at once. Its retry keeps its age. So does a member after 20 s.
- Neither happens behind an idle holder, where PostgreSQL would wait too. Time counts only while the lock changes hands,
  or while its holder says that it waits in a queue that moves, or is one-shot and taking locks. No other holder counts
  for over 2.5 s.
- A transaction that has waited for 2 s lends its age to the holders, and so on down the chain.
- Lost runs count too, and no run begins that is likely to end after 22 s. The client gets the `40001` instead.

The limit was 25 s at first, and 30 s for members. An outage of 17 s then still took a payment over 45 s.
To let a recall stop yielding to others after two tries changed nothing in the simulator, and was dropped.

**Test.** `TestNobodyWaits45sInACrowdOnSeveralHotRows` and the other scenarios in `sim/queueing_test.go`,
`TestGroupsKeepAMemberThatIsSlowOnlyNowAndThen` in `sim`, `TestAQueueThatWouldTakeAMinuteRefusesItsLastClients` in
`server/node`, and `TestAWholeTransactionIsNotRunAgainForMinutes` in `sql`. `sql/queueing_test.go` and
`sim/memberdraws_test.go` have a refused client's age, the search for an executor, and members that wait for a sequence.

**Cost.** Availability: a transaction that would have waited for over 20 s now fails with `53000`, with no fault.
With no fault, 50 clients got that up to five times in 4,400 payments. Runs with floods and faults had
hundreds or thousands. It also hits a young transaction while two older ones keep taking one lock
in turn, as in a loop of `ROLLBACK TO`. Protocol:
the request `Hasten`, and two questions between gateways.

## Runs

These are all the runs of the outside ledger checker that were made for this bug and for
[the overload](new-overload-makes-payments-wait.md). "Hung" is the transactions with no answer after 45 s.

| Build | Load, seed | Committed | Hung | Longest, s | Machine |
| --- | --- | --- | --- | --- | --- |
| 858e19d | additions and floods, 7614 | 3,975 | 2,186 | 45 | shared |
| 858e19d | the same for 40 s, with no fault | 768 | 0 | 40 | shared |
| 858e19d, `CACHE 100` | the same | 1,110 | 0 | 30 | shared |
| long queues are left | the same | 1,092 | 0 | 32 | starved |
| and members wait less for values | the same | 1,733 | 0 | 15 | starved |
| and queues are judged by length | the same, with one flood | 3,061 | 0 | 41 | starved |
| and short queues are left too | the same | 3,182 | 4 | 45 | shared |
| and holders say that they move | additions and floods, 7614 | 12,092 | 0 | 37 | 5 cores |
| 25247dc5 | no fault, 7615 | 3,381 | 4 | 45 | 5 cores, two runs at once |
| 25247dc5 | the same again, with tracing | 3,021 | 0 | 30 | three at once |
| 25247dc5 | no fault, 7616 | 4,116 | 0 | 37 | two or three at once |
| 25247dc5 | additions and faults, 7617 | 5,079 | 0 | 30 | three at once |
| 25247dc5 | everything, 7618 | 16,739 | 5 | 45 | two or three at once |
| and lost runs count | no fault, 7615 | 2,984 | 0 | 34 | two at once |
| the same | groups, 7619 | 13,184 | 2 | 45 | alone |
| 7503be95 | groups, 7619 | 10,629 | 5 | 45 | two at once |
| 7503be95 | everything, 7618 | 14,247 | 1 | 45 | two or three at once |
| 7503be95 | groups for 80 s with no fault, 7621 | 3,361 | 0 | 31 | three at once |
| a1363c0 | the same, side by side | 2,560 | 38 | 45 | three at once |
| and the limit is 20 s | everything, 7622 | 15,712 | 0 | 42 | three at once |
| the same | moving replicas, 7620 | 10,459 | 1 | 45 | three at once |
| the same | groups, 7619 | 11,379 | 0 | 31 | three at once |
| the same | additions and floods, 7614 | 11,648 | 0 | 28 | two at once |
| the same | additions and faults, 7617 | 5,599 | 0 | 28 | two to four at once |
| the same | no fault, 7615 | 3,238 | 0 | 25 | two at once |
| the same | no fault, 7616 | 3,669 | 0 | 22 | two to four at once |
| 290a277d | moving replicas, 7620 | 10,753 | 0 | 34 | two at once, and tests |
| 290a277d | everything, 7618 | 13,279 | 0 | 42 | two at once, and tests |
| 290a277d | additions and floods, 7614 | 11,339 | 0 | 25 | two at once |
| 290a277d | no fault, 7615 | 2,961 | 0 | 24 | two at once, then alone |

The last hung payment, at the limit of 20 s, crossed two outages. Its time in search of an executor had not been counted,
and now is. [Several outages](new-outages-and-a-queue-add-up.md) now count too.
