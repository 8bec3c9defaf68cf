# TA4: an UPDATE took a unique key that an open transaction held

**Who found it.** An independent test of transactions.

**How it showed.** Two open transactions each moved a row into a partial unique index, under one key. The one far from the lease got `UPDATE 1` at once, and `23505` at its COMMIT.

**Cause.** The late check of [DA1](da1-insert-succeeds-on-a-committed-key.md) applied to every new unique key, although the manual spoke only of INSERT.

**Fix.** That of DA1, at the same cost: such an UPDATE takes a trip to the index. The manual now names every statement that the setting applies to.

**Test.** `TestAnORMsLedger/*/claims`.
