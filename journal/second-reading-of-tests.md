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
