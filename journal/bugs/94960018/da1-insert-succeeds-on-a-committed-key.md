# DA1: an INSERT succeeded on a key that had been committed

**Who found it.** An independent test of the limits that the manual admitted.

**How it showed.** A key committed in us-central, and its client was answered. A transaction then began in eu-central, inserted the same key, and got `INSERT 0 1`. The `23505` came only at COMMIT.

**Cause.** `presumeFree` asked a replica that may trail its leaseholder, and did so by default for every key.

**Fix.** A statement locks its keys at their leaseholders, unless it has drawn them at random or `regionfast.late_unique_checks` is on. [The decision](../../unique-keys-at-once.md) has the options and the cost.

**Tests.** `TestAnORMsLedger/*/claims` on real nodes, and `TestClaimsOfNewKeysAmidFaults`, whose checker holds even a failed transaction to the key that it was told is free.
