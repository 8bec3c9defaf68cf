# TR1. A flood still gets payments refused if many sessions pay

Status: fixed.

An independent test of [KB29's fix](kb29-flood-refuses-payments.md) found it. It needs no fault, and a refused payment can be sent again.

**The promise.** It is the role that floods a node which is refused (`docs/architecture/overload.md`).

**To repeat it.** Start one node with 1 GiB. For 20 s, have 300 sessions of one role each update a row of 100 kB.
Meanwhile, have other sessions insert small rows, each one at a time. These runs shared four cores with other clusters.

| Paying sessions | Their roles | Payments that got `53000` | The same, with 2 flooding sessions |
| --- | --- | --- | --- |
| 60 | 60 | 82 of 9,505; 164 of 6,893; 280 of 6,532 | 0 of 26,959 |
| 60 | 1 | 612 of 4,255; 410 of 5,850 | 0 of 45,672 |
| 30 | 30 | 0 of 4,445 | |
| 16 | 16 | 0 of 2,854 | |

With 60 roles, 5e2a1ea6 refused 611 of 4,323.

**Cause.** `hasFewWaiters` lets a role wait for 5 s only if its waiters number at most 32 divided by the waiting roles.
That is 16 for one role beside the flood, and none from 33 roles on. The others are refused after about 0.7 s, while the flood keeps its credits.

**Fix.** A role is spared if another has over 32 transactions at the gateway, and at least twice as many as it has. Up to 256 of its transactions may then wait for 5 s, and its late reads are not refused.
Roles that are about equally busy are still refused early, since nothing tells which of them floods.

With 60 sessions of one role, one run then refused none of 9,595 payments. One without the fix refused 322 of 7,836.

**Cost.** Each transaction that takes a credit makes a few more comparisons.

**Test.** `TestAFloodDoesNotGetThePaymentsOfManySessionsRefused` in `kv/admission`.
