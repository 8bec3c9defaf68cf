# G14. Online changes were exempt from the catalog's limit

Status: fixed. Found by an independent test of the access rules.

**How it showed.** Indexes of a temporary table added 24 MiB to a catalog of at most 16, and a superuser's CREATE TABLE then
failed.

**Cause.** Every step of such a change counted as the node's own work, which is exempt.

**Fix.** The first step counts as the client's statement.

**Test.** `TestAnOnlineChangeKeepsToTheCatalogsLimit` failed without the fix.

**Cost.** None.

**The same mistake elsewhere.** ADD CONSTRAINT begins in the same function.
