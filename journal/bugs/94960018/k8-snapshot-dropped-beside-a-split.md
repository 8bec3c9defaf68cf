# K8. A snapshot that is dropped between a split's saving a half and opening it

Status: it was fixed in d085108b, two hours after [the journal noted it](../new-recover-drops-rows-of-a-survivor.md), and that note was never brought up to date. A reading of the journal listed it as open.

**The race.** A snapshot of the new half took that half's keys before its shard had opened it. If the snapshot was then dropped, it cleared the rows of the saved half.

**Why it is closed.** A snapshot clears only keys that it has held (`Receiver.Drop`), and it can hold them only if no other range has any (`Spans.Take`). A range's first key never changes.
The parent holds that key until `Spans.Reserve`, which gives it to the half under the same lock. `Take` refuses a reserved span, and the reservation ends in the turn of the half's shard that opens the replica. So there is no moment at which the snapshot can take the keys.

**Test.** The planted bug `ANewHalfThatIsGivenUp` in `kv/replica` takes the reservation out, and shows that the test of that name then fails.
