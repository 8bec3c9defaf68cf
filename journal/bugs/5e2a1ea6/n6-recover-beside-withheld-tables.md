# N6. An unsafe recovery during a subscription's large transaction left the cluster unusable

**Found by** an independent test of the operator's tools.

**How it showed.** After `recover`, every statement failed with `55006`, for good.

**Cause.** Mending the catalog changes every table. A withheld table could not be changed, and its worker could not release it before the mending.

**Fix.** The mending may change such a table, and stores the moment to which its rows go back (`Withholding.Since`). The worker undoes the parts, and only then are the table's indexes rebuilt and its rows checked.
If that history is gone, as it may be in a cluster that has stood for long, the table is released as it is, and the log says so. An upgrade marks tables only in memory, so it has no such cycle, but its rebuilds now wait for the release too.

**Test.** `TestAnUnsafeRecoveryReleasesWhatASubscriptionWithholds`, which was seen to fail without the fix. We also stopped three nodes of 5e2a1ea6 in this way, and started the survivor with the new build.
It asked for `recover` again, since its lost peers were still members. It then served, with the table as before the transaction.

**Cost.** One more field in the catalog, while a table is withheld.
