# KB27. A deleted member still passes a policy in an open transaction

Status: fixed. The manual conceded it, and an independent test reproduced it.

**How it shows.** Five seconds after its row in a table of members was deleted, a role read the tenant's rows in a READ COMMITTED
transaction that it had kept open.

**Cause.** Every transaction is serializable, so a policy's subquery reads the same snapshot as the rest. A stale read does the
same.

**Test.** `TestADeletedMemberSeesNoMoreRows` fails without the fix.

**Fix.** If the client has asked for READ COMMITTED, a statement whose policies read a table or call a routine first moves
the snapshot to the present. If earlier reads forbid that, what the policies have read is checked at the present, and the
statement gets `40001` if that has changed (`sql/lookups.go`).

**Why not at every level.** Under REPEATABLE READ and SERIALIZABLE, PostgreSQL shows the same rows, and a role chooses its
level there too. To fail such a report whenever a looked-up row changes would refuse what works in both. A stale read is the
client's own request, and its bound holds. `REVOKE` stops all of them.

**Cost.** One or two trips for each such statement but a transaction's first. Nothing for any other.

**Later.** [One rule](../../look-ups-under-read-committed.md) has replaced the search of routines' texts, and the comparisons of definitions.
