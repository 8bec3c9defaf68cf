# R5. A few large values kept a replica from catching up

Status: partly fixed.

**How it showed.** With three values of 20 MiB, an emptied node was not rebuilt in 15 minutes over loopback.

**Cause.** A value cannot be cut, and was charged whole at the flow's first rate, which meant 160 s of silence. The
snapshot expired after 60 s of that, and began again.

**Fix.** Once the probe behind a large turn is answered, the flow rests only for as long as that turn took, or for what
the receiver's limit asks. Without an answer it is charged at 1 MiB/s. A snapshot whose flow is paying for such a turn
does not expire, and tells its receiver so.
Between regions it is still slow. In `regionfast verify --scenario large-values`, two regions that had missed 60 MiB took 30
and 50 s to catch up, and once had not after its limit of 60 s. That was on a busy machine, and the cause is not known.

**Test.** `TestLargeValuesDoNotStallARebuild` and `TestALargeValueUnderALowCapDoesNotRestartItsSnapshot` in `sim`.
Only that scenario of `verify` shows what is left. In the simulator, two regions that missed 24 MiB caught up in 4 s.

**Cost.** While large values are sent, they may take half of a link's time. Protocol: one more message.

**Known issue.** Regions that have missed values of tens of megabytes can take over a minute to catch up.
