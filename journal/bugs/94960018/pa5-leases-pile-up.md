# PA5. Leases pile up when all nodes lose CPU during a loss

**Status:** open.

**Who found it.** An independent test of losses at the system's limits.

**How it showed.** All five nodes lost most of their CPU for 5 s as a region was cut off. Two survivors called themselves sick, and gave up all their leases. Under TLS one node ended up with two thirds of the work, and transfers waited 28 s.

**Cause.** `supply.starves` in `cluster/health` compares a node with its peers' last reports, which include the good figures of the region that has just gone. Nothing bounds what one node inherits, and leases go home at only 40 a second. This rests on reading, and on one run with that verdict turned off.

**Test.** `TestNoNodeIsStarvedByTheLastReportOfALostPeer` in `cluster/health` is expected to fail. It shows the false verdict, from made-up readings. None shows the leases piling up.
