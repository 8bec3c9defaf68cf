# N11. A rebuild lacks a setting that only a writer has

Status: partly fixed. It is what is left of [N1](n1-rebuilds-ignore-settings.md).

**How it shows.** A function is declared IMMUTABLE, but depends on `TimeZone`. The index on it was made under UTC, and all
its rows were written by a role with another default zone. After an upgrade or `recover` the nodes rebuild it under UTC. It
then misses rows for that role, and takes duplicates. PostgreSQL's REINDEX by the owner does the same, but there somebody
asks for it.

**What was tried.** Taking the defaults of the table's writers. That let a writer [run its code as the
owner](te1-rebuild-runs-a-writers-code.md), and [made right indexes wrong](te3-rebuild-takes-another-roles-zone.md).

**Fix** (`sql/writtenunder.go`). Before a node rebuilds an index that calls a routine, it computes the entries of the first 1,000 rows under the
default `TimeZone`, `DateStyle` and `IntervalStyle` of up to eight roles. It takes a role's only if the index has more of those entries than of its own.

**What is left.**

- A zone that a session sets for itself is stored nowhere, and the entries do not determine it: one date fits many zones.
- A writer's search path cannot be tried, as the trial itself would run its code as the owner. An application's parameter could choose code too.
- The first 1,000 rows may not tell two zones apart.

**Cost.** Such a rebuild first evaluates up to 9,000 rows, if any role has one of those defaults.

**Meanwhile.** Give the function its setting with `ALTER FUNCTION ... SET`.

**Test.** `TestARebuildHasTheZoneOfItsOnlyWriter` failed before the fix. `TestARebuildHasAZoneThatOnlyASessionHasSet` is expected to fail.
