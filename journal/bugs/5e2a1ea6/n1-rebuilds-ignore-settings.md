# N1, N8, N3. The nodes built indexes without their makers' settings or rights

Status: fixed. Found by an independent test of the operator's tools.

**How it showed.** An index called a function that relied on the database's default `TimeZone` or `search_path`.

- N1: an upgrade rebuilt it under UTC. It was valid, missed a stored row and took a duplicate. Or the rebuild failed, and so did every INSERT.
- N8: the node that built it died, and another finished it under UTC.
- N3: its function called another, on which only the application had EXECUTE. The rebuild failed, and so did every INSERT.

**Cause.** An internal session had the built-in settings, and nothing recorded any others. A rebuild was excused only for the calls in the
definition itself.

**Fix.** An index with an expression stores an `Origin`, and so does a CHECK that calls a routine or is not immutable. That has the
settings of its maker which can shape a result. A takeover, and another node's share of a build, run under exactly those. A rebuild
or a new check lays them over the defaults of the table's writers, which are all that an older definition has. While a node mends a
table, its owner needs no EXECUTE on a routine that is not SECURITY DEFINER. It could have made a copy of that anyway.

| Option | Why not |
| --- | --- |
| Only the database's defaults | It misses `ALTER ROLE ... SET`, and what a driver or a session sets. |
| Only the maker's settings | A dump makes its indexes with an empty search path, and a session does not see its own `ALTER DATABASE`. |
| All of the maker's settings | Timeouts and `default_transaction_read_only` would stop the work. An application's parameter may be a secret, so it is kept only if the code names it. |
| Running as the role that made it | That is often a superuser, and the code is the owner's. |
| Rebuilding all such indexes at this upgrade | Writes would wait. And an index that is right, under settings that only its sessions have, would be made wrong. The changelog has a query instead. |

**Test.** `madeunder_test.go`. Its tests of rebuilds and takeovers failed without the fix.

**Cost.** The catalog has one more field, which an older build passes over, so no format is raised.

**The same mistake elsewhere.** `recover`, the check of a constraint that is taken over, and the shares of a large build now get their
settings in the same way. A subscription logs in as a session does, and empties its search path as PostgreSQL's does.

**What is left.** For an index of 5e2a1ea6 or older, nothing says what its sessions set for themselves. A REINDEX notes that. A rebuild
still fails if the owner may not read a table that the function reads, or call a SECURITY DEFINER routine that it calls. To excuse those
would hand the owner rights. PostgreSQL's REINDEX fails there too.
