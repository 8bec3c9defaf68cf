# TA7: an INSERT of two duplicates gave an internal error

**Who found it.** An independent test of transactions.

**How it showed.** Its first row repeated a key of its own transaction, and its second one that another client had just committed. It got `XX000`.
It now needs [`regionfast.late_unique_checks`](../../unique-keys-at-once.md).

**Cause.** The statement failed at the first row, before it had described the second row's presumed key. `findTwin` then put that empty error in place of the real one.

**Fix.** Keys that the failed statement never came to are dropped, so the error is the first row's, as in PostgreSQL. It costs nothing.

**Test.** `TestAnORMsLedger/*/late_checks`, which turns that setting on.
