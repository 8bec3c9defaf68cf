# K21, K22, K24, K25, K26. A region's loss takes over 10 s on nodes that have no CPU to spare

Status: partly fixed.

**How it showed.** With a region lost at 70% of the peak, or a second while one caught up, or on starved machines, waits
were 10 to 47 s. Some backlogs did not drain, and a hot account once committed nothing for 12 s.

**Cause.** In part, things that made a shortage worse. The rest is the shortage itself: elections, the backlog and the
clients' retries all need CPU at once.

**Fix.** Five of the former are mended: [a starved survivor was judged sick](new-starved-survivor-judged-sick.md),
lanes [collapsed](a2-lane-collapses.md) and [stayed closed](new-lane-closed-by-late-group.md),
[gateways waited for a useless executor](a6-half-cut-executor.md), and [recalls starved](p1-whole-transfer-starves.md).
[On real processes](../results/2027-01-02-losses.md), five nodes met the 10 s at 70% of their peak, and floods ended by
themselves (K24). With busy loops on their cores no survivor gave up its leases, commits went on, and the backlog drained.
But waits were then over a minute. With two cores a region, some second losses missed the 10 s too, and
nearly all losses on 25 nodes. In a later series so did five of six first losses on five nodes.

The fixes did not bring that about. Side by side and with one load generator, 858e19d missed as well: in all six runs
on 25 nodes, and in four of six on five. On 25 nodes it mostly had a smaller backlog at the end, which we cannot explain.
Those nodes hold 3,300 transfers a second. To write every range in 10 s, four fifths of them would have to commit 4,000 a
second from the moment of the loss, and take thousands of new connections a second besides.

Tried on 25 nodes, and not kept: refusing sooner by the length of the node's own queues, letting fewer calls wait for a
leaseholder, and giving a queueing peer longer before it counts as overdue. Together they saved some timeouts, but
no run recovered, and in the simulator waits were no shorter.

Tried on the test below, and no help: a sixteenth of the least credits, one login at a time, and a pause between logins. Its
nodes spend all their CPU on accepting the clients' attempts. [Running the executor's excess at the gateways](../executor-overload.md)
made hot rows starve.

[At 415a7ea9](../results/2027-01-02-losses.md#at-415a7ea9-on-ten-cores) four of twelve losses on five nodes held, on cores
that the rig and other work shared. The same command took 35 s in one run and 5 s in another. In the first, two survivors'
profiles were flat: under half was clients' connections, and a third was the shards. Most failed attempts never reached a node.
They waited for one of the clients' connections, which transactions on their way to a refusal held. The survivors committed
about as much as was offered, so the backlog stayed.

Also tried, and not kept: a transaction that keeps its age when its client goes to another node, and ages that are remembered
ten times as long. At best they shortened the longest waits. In the simulator neither turned a miss into a hold, and on real
processes the runs differed more among themselves. Collections take about a fiftieth of a survivor's CPU, and an overloaded run
without them was no better.

[Later work](../loss-under-load.md) shortened the waits after a loss under load. It did not make the test below pass, and
nor did [removing the feedback](../feedback-in-an-overload.md).
[Another order or a larger share for logins](../logins-after-a-loss.md) did not make the second test below pass.

**That test can pass only by luck.** In its ten seconds the four survivors have 667 ms of CPU at normal speed. With no other client, their
pings, the elections and the 100 probes take 335 ms. The rest pays for at most 4,500 exchanges with clients, at 74 µs each, if no login
and no other transfer is served. But 2,000 other requests share the clients' 200 connections, and a probe that is refused or times out
queues behind them, so after 8 s it reaches a node about once in 3.5 s. A node cannot tell a probe from the others, either.
With no other client at all, the last probe is answered after 7.3 s.

**Test.** `TestEveryRangeTakesAWriteWithin10sOfALossWithNoCPUToSpare` in `sim` is expected to fail. It also demands that
the overload ends by itself once the CPU is back, which it does. A second test, of logins that are given up,
[failed too](../second-reading-of-tests.md#a-login-that-is-given-up) until [a later fix](5e2a1ea6/z2-logins-after-a-loss.md).

**Cost.** None.

**Known issue.** If the surviving nodes are short of CPU, some ranges may take no write for over 10 s after a region is
lost, and the backlog may not drain until it is back. Keep the load at or below half of the peak.
