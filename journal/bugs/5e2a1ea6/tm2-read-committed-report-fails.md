# TM2. Under READ COMMITTED, a payment fails a report whose policy reads no table

Status: fixed. An independent test of the fixes of REINDEX, policies and upgrades found it. It came with [the fix of KB27](kb27-deleted-member-still-reads.md).

**Promise.** A transaction that only reads keeps its snapshot. A policy gives it `40001` only if the rows that the policy looks up have changed.

**Steps.** Give `customers` the policy `tenant = current_tenant()`, where that function reads only a setting. Begin a transaction with READ COMMITTED and
READ ONLY, and send two statements. Have another session update `accounts` meanwhile.

| The first statement | The second | It got `40001` |
| --- | --- | --- |
| It reads `accounts`. | `SELECT balance_of(id) FROM customers`, whose function reads `accounts` | in 20 tries of 20 |
| It reads a quiet table. | `SELECT balance, tenant_of(id) FROM accounts`, whose function reads `customers` | in 20 of 20 |
| It reads `accounts`. | `TABLE customers`, beside a payment every few milliseconds | in 36 of 2,000 |

None failed under REPEATABLE READ, or in 5e2a1ea6.

**Cause.** It was read in `noteLookups`, in `sql/lookups.go`. In the first case, every routine of the statement counts as the policy's. In the second,
the snapshot moves in the middle of a statement, whose own reads `ReadsHold` has left out. In the third, a payment comes between `ReadsHold` and `catchUp`.

**Fix.** The snapshot moves in one step, which may fail with no harm, and never while the statement scans. A routine's plan
counts as a look-up only if it uses a table that the policy's routines name. One that dynamic SQL puts together from parts
is missed.

**Test.** `TestAPolicyThatLooksNothingUpFailsNoReport` fails without the fix.

**Later.** [One rule](../../look-ups-under-read-committed.md) has replaced the search of routines' texts, and the comparisons of definitions.
