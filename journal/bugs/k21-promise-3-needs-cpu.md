# K21, K22, K24, K25, K26. A region's loss takes over 10 s on nodes that have no CPU to spare

Status: partly fixed.

**How it showed.** With a region lost at 70% of the peak, or a second while one caught up, or on starved machines, waits
were 10 to 47 s. Some backlogs did not drain, and a hot account once committed nothing for 12 s.

**Cause.** In part, things that made a shortage worse. The rest is the shortage itself: elections, the backlog and the
clients' retries all need CPU at once.

**Fix.** Four of the former are mended: [a starved survivor was judged sick](new-starved-survivor-judged-sick.md),
[lanes collapsed](a2-lane-collapses.md), [gateways waited for a useless executor](a6-half-cut-executor.md), and
[recalls starved](p1-whole-transfer-starves.md). In the simulator, with one seed each, a loss at 70% of the peak then cost
2.8 s, and a flood of three times the peak was over 25 s after it ended. The runs of real processes that showed these bugs
have not been repeated, for want of an idle machine. Left to try: cheaper refusals, as clients' retries and new
connections take much of an overloaded node.

**Test.** `TestEveryRangeTakesAWriteWithin10sOfALossWithNoCPUToSpare` in `sim` is expected to fail. It also demands that
the overload ends by itself once the CPU is back, which it does.

**Cost.** None.

**Known issue.** If the surviving nodes are short of CPU, some ranges may take no write for over 10 s after a region is
lost. Keep the load at or below half of the peak.
