# Several outages and a long queue could add up to over 45 s

Status: fixed.

**How it showed.** One payment of the runs for [crowded rows](new-crowded-rows.md) crossed two outages, and had no answer
after 45 s. In the simulator, a transaction whose reads had waited for 31 s went on to queue for 15 s more.

**Cause.** A transaction had 20 s to queue, whatever it had waited for before.

**Fix.** A wait of over 2.5 s for any answer, or for a sequence's value, is taken for an outage. The first 10 s of those
are free, so one failover changes nothing. The rest count as queueing, but leave at least 5 s of it. Outages alone still
have no limit in all: each request may take 10 s.

**Test.** `sim/outages_test.go`, and `TestTheWaitForASequenceCountsAsAnOutage` in `sql`.

**Cost.** Availability: a transaction that has met several outages gets `53000` sooner in a queue that moves.
