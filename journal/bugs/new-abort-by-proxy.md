# An abort that took a proxy could overtake its prepare

Status: fixed.

**How it showed.** On [25 machines](../full-size.md#the-third-cluster), with no fault, reads timed out for five seconds until one
record was recovered. We did not reproduce that, so this cause is a guess. It was found by reading.

**Cause.** A range forgets an abort that finds no record. So a gateway makes the abort durable if it may be ahead of its
prepare. It checked that only for a prepare that had gone by a proxy, as a direct one used to be the quicker. Since the beat,
a direct prepare may wait at the gateway while its abort leaves with the proxy's beat. No answer was wrong, but the late
record held its rows for four seconds.

**Fix.** Any change of path counts.

**Test.** `TestAnAbortOnAnyOtherPathMayOvertakeItsPrepare`, in `kv/route`.

**Cost.** One more log entry in each range, for an abort whose path has just changed.
