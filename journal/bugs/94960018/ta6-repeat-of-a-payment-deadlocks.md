# TA6: a payment and its repeat deadlocked

**Who found it.** An independent test of transactions.

**How it showed.** Both inserted a reference and then locked an account. One got `40P01`, where PostgreSQL gives `23505`.
It now needs [`regionfast.late_unique_checks`](../../unique-keys-at-once.md).

**Cause.** The one far from the lease locked its reference only at its commit, when it had the account. So the late check reversed the application's order of locks.

**Fix.** Presumed keys are locked before any other lock, in the order of their statements. They are first tried all at once without waiting, so that costs one trip. Random keys are left out, as they have no twin.
We weighed letting the late one give way in a deadlock. That needs no trip, but its client would get `40001` for a plain duplicate.

**Test.** `TestAnORMsLedger/*/late_checks`, which turns that setting on.
