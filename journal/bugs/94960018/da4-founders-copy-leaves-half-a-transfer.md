# DA4. A copy of the first node left half a transfer

Status: fixed. Found by an independent test of the losses that were filed as limits. Release 0.1.0 has it.

**How it showed.** A small table had five voters, and a large one was still being copied. The first node's disk went back by 60 ms. After 31 transfers between the two, the accounts were -30 and 0.

**Cause, fix and cost.** They are those of [DA3](da3-founders-copy-loses-commits-in-silence.md). The large table's range now waits for `recover`, which the operator must tell to accept the loss.

**A second find.** In about one of eight tries the small table got no second voter until the large one had been copied, in 94960018 too (2 of 10 tries). In all three that we looked at, the two ranges had the same shard, whose queue is by age.
A range of at most 256 KiB may now pass a large snapshot (`kv/catchup/queue.go`), which `TestOnlyTinyWorkPassesALargeSnapshot` shows. In 32 more tries it had five voters within 8 s, two of them in one shard, but for one try of 23.5 s that we have not explained.

**Test.** `TestASoleVotersCopyNeverServesHalfOfItsLastTransaction` in `sim` forces the race: it stops the founder within 0.1 ms of the answer. A planted bug shows that it fails if a gateway counts the sole voter's acknowledgement.
