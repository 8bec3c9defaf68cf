# LD3. A large COPY stored an empty value for a default that reads the idempotency key

Status: fixed. Found by an independent test of earlier leads.

**How it showed.** `DEFAULT current_setting('regionfast.idempotency_key')` was empty in every row of a COPY of 3 MB.

**Cause.** Twins of the session compute a load's rows. They had its settings, but the key belongs to the transaction.

**Fix.** A twin shows its transaction's key, start time and read-only mode.

**Test.** `TestALoadSeesTheSettingsOfItsTransaction` failed without the fix.

**Cost.** None.

**The same mistake elsewhere.** The USING of a large rewrite had it, and `transaction_read_only` was the session's default. Both are in the test. A CHECK runs in the same twins.
