# TK11. A subscription stopped at a CHECK that builds SQL from another table

**Found by** an independent test of the fix of [TF4](tf4-check-with-another-error-stops.md).

**How it showed.** Applied out of order, the CHECK's function found no row, and so ran SQL with a syntax error. The subscription stopped for good.

**Cause.** The changes were tried again in their order only after some classes of error.

**Fix.** They are after any error that neither passes nor comes of the transaction's size.

**Test.** The second half of `TestASubscriptionKeepsTheOrderWhateverErrorACheckGives` was seen to fail without the fix.
