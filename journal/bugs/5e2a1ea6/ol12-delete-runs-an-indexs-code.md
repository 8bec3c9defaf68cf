# OL12. A DELETE ran an index's functions with the wrong role's rights

Status: fixed, by [entry records](../../entry-records.md), which replaced the first fix below. A DELETE calls no function of an index. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed.** A superuser's DELETE, MERGE or UPDATE of another column ran the functions of an ordinary owner's index as that superuser.
In a cascade they ran as the owner, but could set the superuser's search path. The test found the other direction too: a deleter put
a `lower` of its own ahead of `pg_catalog`, and a cascade ran that as the child table's owner. TRUNCATE calls nothing.

**Cause.** We compute a row's old entries to delete them. PostgreSQL does not, so it calls none of these functions.

**The first fix** (`callAgain` in `sql/confine.go`). Where the statement has rights that its client lacks, as in a cascade, a routine that the client could have written runs as its own owner,
and leaves nothing in the session.

**What we undid.** The first fix also ran these calls as the table's owner if the writer had all of that role's rights. New entries are computed as the writer, as in PostgreSQL,
so a function that depends on its role then left entries behind, and a DELETE removed a wrong row: [UB1](ub1-old-entries-are-computed-as-the-owner.md). That is worse than this bug,
which gives an owner nothing that a trigger would not.

To run every such call as the table's owner was rejected. Any deleter could then have had its own `lower` run as a superuser, as in [TE1](te1-rebuild-runs-a-writers-code.md).
To give it the search path of a rebuild would have broken the DELETE of an index that [relies on its writer's](n11-rebuild-lacks-a-writers-zone.md).
A whole fix would store each row's computed keys with it, so that no call is needed. That changes the format of rows, and was not tried.

**Tests.** Two cases of `TestFindingARowsOldEntriesLendsTheDeleterNoRights` failed without the fix. `TestADeleteRunsNoIndexsCodeAsTheDeleter` failed before the second.

**What the first fix left.** A DELETE ran the functions of a table's indexes as the deleter, even a superuser, where PostgreSQL calls none.
From reading, a cascade still looks up a function's unqualified tables and types by the deleter's path, as it does for a BEFORE trigger in PostgreSQL.
