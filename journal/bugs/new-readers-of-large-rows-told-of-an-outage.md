# Readers of large rows were told of an outage, with no fault

Status: fixed.

**How it showed.** 240 sessions on three nodes read one row of 28 MB in a loop. 54 reads were served and 549 failed
with `57P03`, which sends a client to another node and an operator after a fault. On a slow link even a lone reader
was never served.

**Cause.** A read that had no answer after 2 s was sent again under a new ID, and the answer to the first was thrown
away when it came. So an answer that took longer than the wait was never taken, and each copy filled the link further.

**Fix.** A read that goes to the same leaseholder again keeps its ID, and the answer to any copy will do. One that
still has none after 10 s fails with `53000` if that leaseholder answers pings and has sent large replies meanwhile.

The same load then had 560 reads served. 92 still got `57P03`: the nodes and clients shared three busy cores, and
[a starved node](k21-promise-3-needs-cpu.md) is the likely reason, but that was not shown. With 240 readers of a table
of 128 MB, 377 such errors became none.

**Test.** `TestReadersOfALargeRowOnASlowLinkAreServedOrToldOfTheOverload` in `sim`, with two planted bugs.

**Cost.** A range that has really lost its majority may give `53000` in place of `57P03`, while its leaseholder sends
large rows of other ranges.

**When the lease moves.** In seed 13 of that test the replies held up the leaseholder's replication, so it counted as sick
and gave up its lease after 7 s. Its successor had sent nothing large by the tenth second, so the readers got `57P03`.
A call now also asks about the leaseholder that it has left. `TestReadersOfALargeRowAreToldOfTheOverloadWhenItsLeaseMoves`
fails without that. Large replies still share a connection with replication, and so can still move a lease.
