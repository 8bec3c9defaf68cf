# TL4. A parameter's type shows a closed database's labels and fields

Status: fixed. Found by an independent test of upgrades and the operator's tools. [The fix of G6](g6-definitions-of-a-closed-database.md) misses it.

**The promise.** A role reads no definition in a database that it may not connect to.

**To repeat it.** Make an enum and a composite type in a database, and revoke CONNECT on that. In another database, have a role with no grant
send `SELECT enum_range($1)` and `SELECT to_json($1)`, with each OID from 16384 up as the parameter's type. It gets the labels and the fields' names.
A domain's error names its constraint. The routine in a domain's CHECK is not found, so no row was read.

That showed in three runs of three, and in 5e2a1ea6. PostgreSQL shows nothing.

**Cause** (inferred). The types of a Parse message are not put to `Scope.IsElsewhere`. `pg_partition_tree` also takes such an OID, but shows only numbers.

**Fix.** A parameter's type is put to `Scope.IsElsewhere` too, and then counts as unknown.

**Test.** `TestAParameterCannotHaveATypeOfAnotherDatabase` fails without the fix.
