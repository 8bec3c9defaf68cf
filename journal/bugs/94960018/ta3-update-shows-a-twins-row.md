# TA3: an UPDATE showed a row that only a key's twin had made

**Who found it.** An independent test of transactions.

**How it showed.** A transaction's INSERT was let through. A twin inserted the same reference, opened an account, and committed. The first then debited that account, and was told that it had. A foreign key to it passed too.
It now needs [`regionfast.late_unique_checks`](../../unique-keys-at-once.md).

**Cause.** A change that was granted did not count as showing a row, so the presumed keys were not confirmed.

**Fix.** Every answer of a leaseholder counts, and the confirmation travels beside any request for a lock. It adds no trip unless the row is written during that one.

**Test.** `TestAnORMsLedger/*/late_checks`, which turns that setting on.
