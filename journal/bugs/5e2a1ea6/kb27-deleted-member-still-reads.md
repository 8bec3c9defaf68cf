# KB27. A deleted member still passes a policy in an open transaction

Status: open. The manual conceded it, and an independent test reproduced it.

**How it shows.** Five seconds after its row in a table of members was deleted, a role read the tenant's rows in a READ COMMITTED
transaction that it had kept open.

**Cause.** Every transaction is serializable, so a policy's subquery reads the same snapshot as the rest. A stale read does the
same.

**Fix.** None has been tried. The subquery would have to be confirmed at the present for each statement, which costs a trip.

**Test.** `TestADeletedMemberSeesNoMoreRows` is expected to fail.
