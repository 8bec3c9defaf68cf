# N11. A rebuild lacks a setting that only a writer has

Status: open. It is what is left of [N1](n1-rebuilds-ignore-settings.md).

**How it shows.** A function is declared IMMUTABLE, but depends on `TimeZone`. The index on it was made under UTC, and all
its rows were written by a role with another default zone. After an upgrade or `recover` the nodes rebuild it under UTC. It
then misses rows for that role, and takes duplicates. PostgreSQL's REINDEX by the owner does the same, but there somebody
asks for it.

**What was tried.** Taking the defaults of the table's writers. That let a writer [run its code as the
owner](te1-rebuild-runs-a-writers-code.md), and [made right indexes wrong](te3-rebuild-takes-another-roles-zone.md). Left to
try: compare each candidate's results with the stored entries.

**Meanwhile.** Give the function its setting with `ALTER FUNCTION ... SET`.

**Test.** `TestARebuildHasTheZoneOfItsOnlyWriter` is expected to fail.
