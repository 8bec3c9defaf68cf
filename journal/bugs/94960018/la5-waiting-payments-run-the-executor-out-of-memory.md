# LA5: payments that waited for a locked row ran the executor out of memory

**Who found it.** An independent test of the system at its limits.

**How it showed.** Each payment read a row of 800 kB, and then waited for a locked account. The executor of hot rows died 16 s after the lock was taken, at five times its `--memory`. It had stopped no session.

**Cause.** A member kept the rows that it had fetched for all of its wait, and no budget counted them. Its session was in no list, so neither the relief nor another role's statement could stop it.

**Fix.**

- A member that must wait for a lock or a group lets go of its rows, if they are over 32 KiB. It then fetches them again in its turn. The first version had no turn for that, so all who had waited fetched at once when the lock ended.
- What it keeps, and its shipment, count against its session's account. A member for which the executor has no memory is sent back to its gateway.
- Members' sessions count for their roles, and `Relieve`, `ThinCrowds` and `makeRoom` stop them. Their clients get `53200`. A member that has joined a group is not stopped.

**Cost.** A member with wide rows fetches them again after each such wait. Every member takes a mutex twice more.

**Tests.** `TestAMemberLetsGoOfWideRowsWhileItWaitsForALock` in the simulator, and `TestAShippedTransactionIsStoppedForItsMemory`.
