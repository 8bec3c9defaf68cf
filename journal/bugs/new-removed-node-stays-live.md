# A removed node stayed live for ever, and so did its locks

Status: fixed.

**How it showed.** In the ledger's run under an operator (seed 201001001, at d67db033), a node was decommissioned under load and
killed with two payments open. Their rows took no write for 76 s, until a later fault ended the wait. Four payments hung.

**Cause.** A removed node is pinged no more, and is meant to end as one that does not answer. But an answer that was already on
its way ended that wait, and nothing began another. The node then counted as live for good, and a leaseholder releases only
the locks of the dead.

**Fix.** The removal counts as a ping, so an earlier answer does not end the wait.

**Test.** `TestARemovedNodeEndsAsDeadThoughAnAnswerWasOnItsWay` in `cluster/liveness`. Without the fix it fails at each of
eight timings.

**Cost.** None.
