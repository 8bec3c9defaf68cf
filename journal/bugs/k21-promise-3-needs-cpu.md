# K21, K22, K24, K25, K26. A region's loss takes over 10 s on nodes that have no CPU to spare

Status: partly fixed.

**How it showed.** With a region lost at 70% of the peak, or a second while one caught up, or on starved machines, waits
were 10 to 47 s. Some backlogs did not drain, and a hot account once committed nothing for 12 s.

**Cause.** In part, things that made a shortage worse. The rest is the shortage itself: elections, the backlog and the
clients' retries all need CPU at once.

**Fix.** Five of the former are mended: [a starved survivor was judged sick](new-starved-survivor-judged-sick.md),
lanes [collapsed](a2-lane-collapses.md) and [stayed closed](new-lane-closed-by-late-group.md),
[gateways waited for a useless executor](a6-half-cut-executor.md), and [recalls starved](p1-whole-transfer-starves.md).
[On real processes](../../docs/results/2027-01-02-losses.md), five nodes met the 10 s at 70% of their peak, and floods ended by
themselves (K24). With busy loops on their cores no survivor gave up its leases, commits went on, and the backlog drained.
But waits were then over a minute. With two cores a region, some second losses missed the 10 s too, and
nearly all losses on 25 nodes.

Tried on the test below, and no help: a sixteenth of the least credits, one login at a time, and a pause between logins. Its
nodes spend all their CPU on accepting the clients' attempts. [Running the executor's excess at the gateways](../executor-overload.md)
made hot rows starve. Left to try: a transaction that keeps its age when its client goes to another node, and shorter
collections, which stall a starved node with thousands of connections for about a second in every ten.

**Test.** `TestEveryRangeTakesAWriteWithin10sOfALossWithNoCPUToSpare` in `sim` is expected to fail. It also demands that
the overload ends by itself once the CPU is back, which it does.

**Cost.** None.

**Known issue.** If the surviving nodes are short of CPU, some ranges may take no write for over 10 s after a region is
lost. Keep the load at or below half of the peak.
