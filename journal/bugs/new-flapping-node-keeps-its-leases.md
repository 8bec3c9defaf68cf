# A node whose links kept breaking for a moment kept its leases

Status: fixed.

**How it showed.** In the simulator, us-east lost all its messages for 0.9 s in every 1.3. A locked row there took no write
from another region for over 10 s.

**Cause.** Each break was shorter than the support period, so no lease lapsed. Some health probe got through every second or
two, so no link counted as broken. Handing a lock on takes several trips, and nearly always lost one of them.

**Fix.** A link that has lost half of its last eight probes counts as broken. If most of a node's links do, it reports
`cannot replicate` and lets its leases lapse. A probe is lost once a later one has been answered, so a slow link loses none.
Gateways go round a single link that has lost three, until it loses no more.

A wrong guess: to call such a node only slow. It then tried to transfer its leases, and lost those messages too.

**Test.** `TestAFlappingRegionStopsNoRowFor10s` in `sim`, with seed 12, `TestANodeWhoseLinksKeepBreakingGivesUpItsLeases`
and `TestGatewaysGoRoundALinkThatKeepsBreaking`. [Milder flaps](new-lossy-links.md) are not mended.

**Cost.** None.
