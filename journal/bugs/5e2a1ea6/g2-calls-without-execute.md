# G2, G3, G4. A role called routines on which it had no EXECUTE

Status: fixed. Found by an independent test of the access rules.

**How it showed.** A role with no grant ran a SECURITY DEFINER function from which EXECUTE had been revoked, and credited an account.

- G2: through a default or a trigger's WHEN, under a foreign key's action.
- G3: through an index, a generated column or a domain, for a value that a BEFORE trigger had set, or under a DELETE.
- G4: through an aggregate that it had made before the REVOKE.

**Cause.** A call was allowed unless somebody had thought of checking it. A plan listed the calls that its SET list implied, and the
executor made more. Nobody read the list of an action's plan. An aggregate's functions were left out on purpose.

**Fix.** Every call passes `permitCall`. That skips its check only if the running plan is the one that `permitPlan` has just passed,
and lists this very need. Any other call is checked for the role that runs it, which in an action is the child table's owner.
An aggregate's functions are checked for the aggregate's owner at each use, as in PostgreSQL.

Two simpler rules were rejected, since each refuses what works in PostgreSQL and worked here:

- Listing all that a write might call refuses an UPDATE of a table with any BEFORE trigger, though no indexed value changes.
- Checking every call for the writer refuses a DELETE, since we compute a row's old index entries and PostgreSQL does not.

So the executor says when it only computes something again, for values that the row already has. Such a call is also allowed if
the table's owner may make it, or if the routine is not SECURITY DEFINER, and so lends no rights.

**Test.** `sqltest/testdata/revoked_routines.sql`, which has PostgreSQL's answers. It failed without the fix.

**Cost.** A role that relied on a missing check gets `42501`. One case is stricter than PostgreSQL: a DELETE or UPDATE fails if an
index calls a SECURITY DEFINER routine that neither the writer nor the table's owner may call.
`BenchmarkTransfer` and `BenchmarkFunction` allocate as before. Their times were taken on a crowded machine, and settle nothing: of 100
short runs, the best went from 15.4 to 15.0 µs and from 23.9 to 29.7 µs, and the medians from 20.2 to 22.9 µs and from 52.7 to 46.0 µs.

**The same mistake elsewhere.** The script tries a child's CHECK, domain, index and generated column, SET NULL and ON UPDATE, a
partial index, MERGE, a partition key, a final function and a window. CREATE INDEX and ALTER DOMAIN still accept a call that no row
reaches, but it is refused when one does. The exception is the nodes' own rebuilding, after an upgrade or `recover`: it makes a
stored definition's calls of routines that are not volatile, whoever may call them, since otherwise the table would take no writes.
