# K29. One session can hold all the memory for statements, and the catalog is not counted

Status: open.

**How it showed.** An idle transaction of a role with no privileges keeps cursors that fill the sessions' half of
`--memory`. Others' statements that need over 256 KiB then fail with `53200`. Payments go on, and the node lives.

**Cause.** The pool is first come, first served. The catalog is outside it, but only a superuser can make that grow.

**Fix.** None was tried. A fixed share for each role or session would refuse large statements on a node with room for
them, as most clusters have one application role. Left to try: when the pool is full, stop the largest holder if it has
far more than the statement that is asking, as `Engine.Relieve` does for the heap.

**Test.** `TestOneRoleCannotTakeAllTheMemoryForStatements` in `sql`, which is expected to fail.

**Cost.** None.

**Known issue.** One session can hold all of a node's memory for statements, so that others' large statements there fail
with `53200` until it is ended with `pg_terminate_backend`. The catalog's memory is not counted against `--memory`.
