# TF4. A subscription still stops at a CHECK that looks up another table

Status: fixed. Found by an independent test of the fix of [TB3](tb3-subscription-reorders-tables.md), on one node and with no fault. 5e2a1ea6 has it too.

**How it showed.** It is TB3's transaction, but the CHECK's function uses `SELECT ... INTO STRICT`. The subscription fails with `P0002`,
and does not get past it. A PostgreSQL subscriber applies it.

**Cause.** It was read in the code. `mayComeOfMerging` in `sql/subscription/merge.go` tries again in order only after three SQLSTATEs,
but a routine may raise any.

**Test.** `TestASubscriptionKeepsTheOrderWhateverErrorACheckGives` in `sql/subscription` fails without the fix.

**Fix.** It tries again in order after any error of data, of a constraint or of a routine.

**Cost.** A transaction that is really at fault fails twice before the subscription stops.
