# NB1. A run that could not be repeated left its queue, and failed

**Status:** fixed in a52be817. It came with 9a7215a7, so no release has it.

**Who found it.** An independent test of [the ways out of a queue](../../one-deadline.md#the-ways-out-of-a-queue).

**How it showed.** On one node with no fault, a whole transaction waited 1.5 s in a moving queue for a lock, and got `40001`. It had first done something that cannot be repeated:
a procedure's COMMIT, `pg_advisory_lock`, `setval`, or an answer that was too large to hold. The procedure was left half done.

**Cause.** Whether a transaction may leave its queue, to be shipped again, was decided once before its run. These runs became final only later.

**Fix.** `kv.Queueing.MayRejoin` is now a function, which is asked during the wait.

**Cost.** Such a transaction waits its turn, as it did before.

**Test.** The finder's script passes on real processes at 06e9939a. No Go test shows this bug.
