# A role could fill a node with old catalogs, by changing its password

Status: fixed.

**How it showed.** A role with no privileges changed its password in a loop, and after each change opened a connection
and left it idle. With 7,500 views, a node with `--memory 750MiB` and 1,000 MiB ran out of memory after 600
connections. Prepared statements in one session kept as much.

**Cause.** A session keeps the catalog that it last used, and a plan the one that it was made from. Each catalog had its
own maps of all objects, about 1 MiB for 7,500 views, and nothing counted them. The plans of old catalogs were dropped
only for statements that could be found by their text. The last line of defence passes over small idle sessions.

**Fix.** A catalog's maps are in 256 parts, and it shares with the catalog before it each part that has not changed
(`catalog/sharded.go`). So it does a role's grants. After a change, a node drops the old plans of all prepared statements
and routines. On a larger node the same loop took 1,611 MiB at 915 connections, and now takes 605 MiB at 1,084.

**Test.** `TestSessionsThatKeepOldCatalogsShareWhatHasNotChanged` and `TestNoPreparedStatementKeepsAPlanOfAnOldCatalog`
in `sql`.

**Cost.** Routines are parsed again after a change of the catalog, at most once a second. A look-up by name hashes the
name twice.
