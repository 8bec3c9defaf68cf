# CREATE INDEX took over an unfinished index that was not the one asked for

Status: fixed.

**How it showed.** It was found by reading, and then reproduced. While an index on `(v)` was being built, or had been left
unfinished by a node that died, `CREATE INDEX ON t (v) INCLUDE (w)` succeeded and made no index. It finished the other one.
`CREATE UNIQUE INDEX ON t (v)` did the same with an unfinished `ADD UNIQUE (v)`, so dropping that constraint later left the
column with no unique index.

**Cause.** `CREATE INDEX` takes over what an earlier try of it has left. It compared neither the `INCLUDE` lists, nor
whether the index belongs to a constraint.

**Fix.** It compares both (`sql/ddl/index.go`). An index with the same definition is still taken over, if the statement
gives the same name or none.

**Test.** `TestCreateIndexTakesOverOnlyTheIndexThatItAsksFor` in `sql`.

**Cost.** None.
