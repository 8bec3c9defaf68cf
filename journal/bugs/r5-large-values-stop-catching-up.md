# R5. A few large values kept a replica from catching up

Status: fixed.

**How it showed.** With three values of 20 MiB, an emptied node was not rebuilt in 15 minutes over loopback.

**Cause.** A value cannot be cut, and was charged whole at the flow's first rate, which meant 160 s of silence. The
snapshot expired after 60 s of that, and began again.

**Fix.** Once the probe behind a large turn is answered, the flow rests only for as long as that turn took, or for what
the receiver's cap asks. Without an answer it is charged at 1 MiB/s. A snapshot whose flow is paying for such a turn
does not expire, and tells its receiver so.

That left `regionfast verify --scenario large-values` unsettled after 60 s, and the machine was not to blame. The 60 MiB
arrived in four seconds. But the receiver's limit for its cores begins at 4 MiB/s, and is shared among all who have
greeted it. So the flow then rested for 50 s, with the last few entries still to send. A large turn is now charged only
under the operator's cap, and under that for a disk that is nearly full. The scenario then settled in 5.6, 5.6 and
6.4 s. After a storm of other faults it could still be slow, for [another reason](new-snapshots-sent-for-ever.md).

**Test.** `TestLargeValuesDoNotStallARebuild` and `TestALargeValueUnderALowCapDoesNotRestartItsSnapshot` in `sim`, and
`TestALargeTurnIsNotPaidForAtAShareOfTheReceiversOwnLimit` in `kv/catchup`.

**Cost.** While large values are sent, they may take half of a link's time. Protocol: one more message, and one more field.
