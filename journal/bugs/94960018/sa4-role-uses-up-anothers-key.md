# SA4, K38: a payment was told that it had been made, because another role had used its key

**Who found it.** An independent test of privileges, policies and logs.

**How it showed.** A role with no right to any account committed an empty transaction under a key. The ledger's payment under that key got `23505`, and was never made. A key of another database did the same.

**Cause.** All roles and databases share one set of keys, and a key's row did not say whose it was.

**Fix.** The row names its database and its roles, and `kv.KeyUsed` gives anybody else `42501`. [The decision](../../whose-key-it-is.md) has the options.

**Cost.** A key's row is 4 to 10 bytes longer. No trip is added. A service whose logins each have their own grant gets `42501` for a repeat through another login, and so does a superuser who repeats a service's payment.

**Tests.** `TestOnlyItsOwnServiceIsToldThatAKeysPaymentWasMade`, `TestAKeyOfAnotherDatabaseIsNoPayment` and `TestAKeyThatNamesNobodyIsEverybodys`.
