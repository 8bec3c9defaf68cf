# SL8. A witness that had no room failed commits with no row there

Status: fixed. It was a lead of [an independent test of attestations](test-of-attestations.md), and came with [those](../../attestations.md). It was read in the code, and not seen on real nodes.

**Cause.** An attestation is admitted as any record is. So it is refused if the witness has 256 MiB of log that is not yet synced, or if its range keeps too many outcomes. The client got that
refusal as `53000`. The lead also named a full disk and a lack of memory, but so small a record passes those checks unless the disk has no room at all.

**Fix.** The gateway takes any of those four refusals from a range that only attests for a missing attestation. It lets that pair rest, and commits after a round of witnesses.

**Test.** `TestAWitnessThatHasNoRoomFailsNoTransaction` in `kv/txn/commit` fails without the fix. It checks the error, and `TestACommitWhoseAttesterDiesIsMadeAgain` in `sim` what follows that.

**Cost.** None for a commit that is not refused.
