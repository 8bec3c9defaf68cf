# A keepalive gave a joined transaction's end before its commit was sent

Status: fixed. No release had it.

**How it showed.** In a reading of [the feed's joined transactions](new-subscription-showed-parts.md). A keepalive follows every 16 KiB, and
those inside the last part named the transaction's end. A consumer that took that for its position, and lost its connection before the commit,
would go on after the transaction and never get it.

**Cause.** A part was counted as sent before it was encoded.

**Fix.** It is counted afterwards.

**Test.** `TestThePositionStaysBeforeAJoinedTransactionUntilItsLastPartIsSent` in `sql/feed`. It checks the position, and has no real consumer.

**Cost.** None.
