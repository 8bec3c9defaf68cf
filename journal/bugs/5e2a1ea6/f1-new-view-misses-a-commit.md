# F1. A new materialized view lacked a commit that came before it

Status: fixed. An independent check of recorded histories found it.

**How it showed.** A row was inserted during a lone `CREATE MATERIALIZED VIEW`. A later query got `42P01`. The view then appeared without the row.

**Cause.** The statement reads at a snapshot and commits later. A refresh closes the old view meanwhile, but a new name had nothing to close.

**Fix.** The definition is announced first. A transaction waits if what it has read of the catalog would differ with that (`sql/catalog/forthcoming.go`).
To read in the statement's own transaction would have been less code. But on a busy table that stops the writers, or fails for a role that may only read.
At first the users of any table with row security waited too, since a look at its policies counted as one at the whole catalog.

**Same mistake.** The first refresh of a view `WITH NO DATA`, and looks through `to_regclass` and `pg_catalog`. The one rule covers them.

**Test.** `TestANewViewHasAllThatCameBeforeIt` in `sql`. It fails without the fix.

**Cost.** One more commit. A query of `pg_catalog` waits if its result would change. One in a read-only transaction, as `pg_dump`'s are, or joined to a table, waits in any case.
The catalog's counters have one more field, which is empty at all other times.
