# OL12. A DELETE ran an index's functions with the wrong role's rights

Status: fixed. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed.** A superuser's DELETE, MERGE or UPDATE of another column ran the functions of an ordinary owner's index as that superuser.
In a cascade they ran as the owner, but could set the superuser's search path. The test found the other direction too: a deleter put
a `lower` of its own ahead of `pg_catalog`, and a cascade ran that as the child table's owner. TRUNCATE calls nothing.

**Cause.** We compute a row's old entries to delete them. PostgreSQL does not, so it calls none of these functions.

**Fix** (`callAgain` in `sql/confine.go`). Such a call is confined to a lesser role, and leaves nothing in the session.

- If the writer has all the rights of the table's owner, it runs as that owner, unless the routine's own owner has the writer's rights anyway.
- Where the statement has rights that its client lacks, as in a cascade, a routine that the client could have written runs as its own owner.

To run every such call as the table's owner was rejected. Any deleter could then have had its own `lower` run as a superuser, as in [TE1](te1-rebuild-runs-a-writers-code.md).
To give it the search path of a rebuild would have broken the DELETE of an index that [relies on its writer's](n11-rebuild-lacks-a-writers-zone.md).
So a writer that lacks some of the owner's rights still runs the functions as itself, as it does the table's triggers. The manual says so.

**Tests.** `TestFindingARowsOldEntriesRunsAnOwnersCodeAsThatOwner` and `TestFindingARowsOldEntriesLendsTheDeleterNoRights`. Without the fix six and two of their cases failed.

**Cost.** A superuser's DELETE fails if an ordinary role's index function reads what the table's owner may not. So does a REINDEX.
From reading, a cascade still looks up a function's unqualified tables and types by the deleter's path, as it does for a BEFORE trigger in PostgreSQL.
