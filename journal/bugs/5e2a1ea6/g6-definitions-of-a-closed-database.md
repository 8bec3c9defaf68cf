# G6. A role read definitions in a database that was closed to it

Status: fixed. Found by an independent test of the access rules.

**How it showed.** By counting through the OIDs, a role read bodies, views and comments there, and set a sequence.

**Cause.** All databases share one catalog, and a look-up by OID did not ask whose the object was.

**Fix.** `Scope.IsElsewhere` says so. The functions that describe objects, the `reg` types, the functions of sequences and those
of a relation's size treat such an OID as unknown.

**Test.** `TestAnOIDOfAnotherDatabaseNamesNothing` failed without the fix.

**Cost.** A few look-ups in the cached catalog for each call, `nextval` included; not measured.

**The same mistake elsewhere.** `has_table_privilege` and its kin were not changed or tried. They show no definition.
