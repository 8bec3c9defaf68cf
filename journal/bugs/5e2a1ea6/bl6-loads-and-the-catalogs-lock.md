# BL6, BL7, BL12. Loads ignored the rules of the catalog's lock

Status: fixed. Found by an independent test of bulk work.

**How it showed.**

- BL6: a superuser's CREATE INDEX or COPY waited without limit for an ordinary role's open temporary table, even under `lock_timeout`.
- BL7: an ordinary role's large `INSERT ... SELECT` lost its connection when anybody made a temporary table.
- BL12: an idle `BEGIN; TRUNCATE` of an empty table held up a superuser's ALTER TABLE without limit.

**Cause.** A load reserved its space in a transaction that knew nothing of the session. To avoid that wait, an INSERT took the lock at its start and kept it.
The TRUNCATE took a claim in place of the lock, and nothing ever ended a claim.

**Fix.** Every client's wait for the lock goes through `queueForTurn`. A reservation's transaction counts as the session's in the search for deadlocks, and gives the lock back at once.
A claim has a transaction of its own, and an ordinary role loses it when it would have lost the lock. Its connection stays.

**Tests.** `TestALoadWaitsForTheCatalogsLockAsASchemaChangeDoes`, `TestALargeInsertHoldsUpNoSchemaChangeBeforeItsEnd` and
`TestAnIdleTruncationOfAnEmptyTableHoldsUpChangesOnlyForAWhile` failed without the fixes. No test makes a deadlock through a reservation.

**Cost.** A change of the INSERT's tables no longer waits for it, and fails it with `40001`, as it does a COPY. So does a change that takes an ordinary role's claim.
