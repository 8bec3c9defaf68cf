# One late group closed a lane, and near gateways starved far ones

Status: fixed.

**How it showed.** With 1,500 locking transfers a second on 60,000 ranges, the backlog after the loss of us-east took 40 s
or more to drain, while the executor refused nothing and used little over half of its CPU. Clients in Europe waited longest.

**Cause.** Each answer that took over 600 ms cost its lane a credit. But a group's members are late together, so one retried
group, or the failover itself, took a lane to its floor, from which it grew by only two fifths a second. The 600 ms included
the trip to the executor, so the far gateways stayed at their floor while the nearest widened to 1,000.

**Fix.** The late answers to what was under way at one time narrow a lane in proportion to their lateness, and by half at
most. The trip does not count. While the executor refuses nothing, a narrow lane gains 48 credits in each round of answers.

**Test.** `TestALaneIsNotClosedByAGroupThatIsLateNowAndThen`, `TestLateAnswersAloneNarrowALaneToWhatTheExecutorCanRun` and
`TestAFarGatewayGetsItsShareOfTheExecutor` in `kv/admission`. In the first, 15% of the executor's room was used.

**Cost.** None. It adds no capacity.
