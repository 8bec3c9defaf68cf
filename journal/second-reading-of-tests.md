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
