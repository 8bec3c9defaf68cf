# R5. A few large values kept a replica from catching up

Status: fixed.

**How it showed.** With three values of 20 MiB, an emptied node was not rebuilt in 15 minutes over loopback.

**Cause.** A value cannot be cut, and was charged whole at the flow's first rate, which meant 160 s of silence. The
snapshot expired after 60 s of that, and began again.

**Fix.** Once the probe behind a large turn is answered, the flow rests only for as long as that turn took, or for what
the receiver's limit asks. Without an answer it is charged at 1 MiB/s. A snapshot whose flow is paying for such a turn
does not expire, and tells its receiver so.

**Test.** `TestLargeValuesDoNotStallARebuild` and `TestALargeValueUnderALowCapDoesNotRestartItsSnapshot` in `sim`.

**Cost.** While large values are sent, they may take half of a link's time. Protocol: one more message.
