# TE1. A rebuild runs a writer's function as the table's owner

Status: fixed. Found by an independent test of the fixes of loads and rights. It came with [the fix of N1](n1-rebuilds-ignore-settings.md).

**How it showed.** A superuser's table had an index and a CHECK on a PL/pgSQL function that called `lower`. A role that could only insert
there made a `lower` in its own schema, and ran `ALTER ROLE app SET search_path = app, pg_catalog, public` on itself. Two of three nodes
were killed, and the operator ran `recover`. The role's function then ran as the superuser, and copied a value from a table that the role
may not read into the role's own sequence. A function that raises an error instead leaves the index broken, and inserts fail with `55000`.
5e2a1ea6 runs no such code.

**Cause.** `mendingSettings` in `sql/madeunder.go` starts from the defaults of the table's writers, which they may set for themselves.
The work runs as the owner. An `Origin` does not help if its maker had the built-in path, since it then holds none.

**Test.** `TestARebuildRunsNoCodeOfAWritersAsTheOwner` in `sql` fails without the fix.

**Fix.** A role's own defaults count only if it may alter the table.

**Cost.** An index that relies on the defaults of a mere writer is [rebuilt without
them](n11-rebuild-lacks-a-writers-zone.md), as in 5e2a1ea6.
