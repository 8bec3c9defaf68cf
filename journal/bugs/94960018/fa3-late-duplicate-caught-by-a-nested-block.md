# FA3. A nested block catches the late 23505 of an earlier INSERT

Status: fixed. An independent test of drivers found it, in five regions with no fault.

**How it showed.** A transaction far from the lease booked a seat that a rival then committed. Its `23505` came inside a later nested block, which expected a duplicate
of its own. psycopg and Django reported the booking as made.

**Cause.** The key was checked late by default, and the `RELEASE` after the block failed, as in [UA11](ua11-release-fails-after-a-caught-conflict.md).

**Fix.** Keys are now [checked when they are written](../../unique-keys-at-once.md). With `regionfast.late_unique_checks` on, the nested block can still get that error,
but [RELEASE succeeds](../../housekeeping-never-fails.md), and the COMMIT gets the `23505` too.

**Cost.** None beyond those two changes.

**Test.** `TestALateDuplicateThatANestedBlockCatchesFailsTheCommit` in `lab/localcluster`.
