# DA4. A copy of the first node left half a transfer

Status: fixed. Found by an independent test of the losses that were filed as limits. Release 0.1.0 has it.

**How it showed.** A small table had five voters, and a large one was still being copied. The first node's disk went back by 60 ms. After 31 transfers between the two, the accounts were -30 and 0.

**Cause, fix and cost.** They are those of [DA3](da3-founders-copy-loses-commits-in-silence.md). The large table's range now waits for `recover`, which the operator must tell to accept the loss.

**Test.** `TestASoleVotersCopyNeverServesHalfOfItsLastTransaction` in `sim` forces the race: it stops the founder within 0.1 ms of the answer. A planted bug shows that it fails if a gateway counts the sole voter's acknowledgement.
