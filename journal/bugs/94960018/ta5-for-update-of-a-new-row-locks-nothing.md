# TA5: FOR UPDATE of a new row locked nothing

**Who found it.** An independent test of transactions.

**How it showed.** A transaction inserted a row far from its lease and took it `FOR UPDATE`. Another inserted that key, was granted the same lock, and rolled back. The first still committed.
It now needs a random key, or [`regionfast.late_unique_checks`](../../unique-keys-at-once.md).

**Cause.** A row that the transaction had written was taken to be locked, which a presumed key is not. The shared locks had the same mistake.

**Fix.** A request for any lock of such a row first locks the presumed keys. So an UPDATE of that row now takes the trip that its INSERT had saved.

**Test.** `TestAnORMsLedger/*/late_checks`, which turns that setting on.
