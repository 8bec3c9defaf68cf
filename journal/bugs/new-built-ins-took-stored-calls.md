# New built-ins took over the stored uses of a user's function or type

Status: fixed.

**How it showed.** A database of 85308f66 had its own `pg_current_xact_id()` and a domain `xid8`. After an upgrade, defaults and
views used the new built-in ones, and so stored other values. That held even for a view that had been written with `public.`.

**Cause.** Definitions are text, and a name has no schema if it needed none. `pg_catalog` is searched first.

**Fix.** `builtin/newer.go` lists the names that were added after 85308f66, and those yield to a user's object on the search path.
A definition that uses the built-in one gets `pg_catalog.` when a user's appears, as for any later overload.

**Rejected.** A migration could give the stored uses a schema. But it would miss quoted bodies and the application's own queries,
and every restore would need it too.

**Test.** `sql/newernames_test.go`. One of its tests fails if a built-in name is added and not listed.

**Cost.** PostgreSQL would prefer its own for those names. Names that 85308f66 or an earlier build added are not listed, since
definitions may by now mean the built-in one.
