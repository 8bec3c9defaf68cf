# TA8: nextval gave a value below a shipped rollback's

**Who found it.** An independent test of transactions.

**How it showed.** A shipped transaction read no row, drew some hundreds of ids, and ended in ROLLBACK. After its answer, another node drew a lower value, in 13 to 15 of 20 tries.

**Cause.** Many values reach ahead of the time, and a session waits for that time before it answers. The executor's session left that to its group's commit, and this transaction joined no group. Its gateway knew nothing of its draws.

**Fix.** The executor's session waits as any other does, before every answer that is for the client. That covers errors and `txid_current()` too. A transaction that has committed has waited already, and pays nothing.

**Test.** `TestAValueIsAboveThoseOfAShippedTransactionThatHasNotCommitted`.
