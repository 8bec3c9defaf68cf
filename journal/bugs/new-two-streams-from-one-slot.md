# A node that had been paused went on streaming from a slot that another had taken over

Status: fixed.

**How it showed.** For up to a second, the old stream sent payments that had begun after the new stream had.

**Cause.** A stream learned that its claim was gone only when it next renewed that.

**Fix.** It reads no page unless its last renewal is younger than a claim's life, by the cluster's time.

**Test.** `TestAStreamSendsNothingOnceItsClaimMayHaveLapsed` in `sql/feed`.

**Cost.** A feed pauses while its claim cannot be renewed for four seconds.
