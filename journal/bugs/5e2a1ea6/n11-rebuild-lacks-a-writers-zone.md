# N11. A rebuild lacks a setting that only a writer has

Status: fixed, by [entry records](../../entry-records.md), which replaced the first fix below. A rebuild keeps what the function returned to each row's writer. It was what was left of [N1](n1-rebuilds-ignore-settings.md).

**How it shows.** A function is declared IMMUTABLE, but depends on `TimeZone`. The index on it was made under UTC, and all
its rows were written by a role with another default zone. After an upgrade or `recover` the nodes rebuild it under UTC. It
then misses rows for that role, and takes duplicates. PostgreSQL's REINDEX by the owner does the same, but there somebody
asks for it.

**What was tried.** Taking the defaults of the table's writers. That let a writer [run its code as the
owner](te1-rebuild-runs-a-writers-code.md), and [made right indexes wrong](te3-rebuild-takes-another-roles-zone.md).

**The first fix** (`sql/writtenunder.go`). Before a node rebuilds an index that calls a routine, it computes the entries of the first 1,000 rows under the
default `TimeZone`, `DateStyle` and `IntervalStyle` of up to eight roles, and under [the built-in ones](tz1-rebuild-takes-the-owners-later-zone.md). It takes one of those only if the index has more of those entries than of its own.

**What that left, and why we thought that no rebuild could mend it.** We had overlooked that each entry can be judged by itself. These are arguments, and none of the options was built. The function is not immutable, so an entry depends on something that is stored nowhere:
its writer's session. All that remains of that is the old entries, and a rebuild is made just when those cannot be trusted. An upgrade has changed what expressions return, or `recover` has lost some of them.

| Option | Why not |
| --- | --- |
| Trying every time zone against the entries | They do not determine it. Rows at noon fit half of the zones, and the next row at midnight does not. An application's parameter cannot be guessed at all. |
| Trying a writer's search path | The trial itself runs that writer's code as the owner, which was TE1. |
| Trying it as that writer | The writer's code would see others' rows. And to use the result, the rebuild would have to let that code make every entry. |
| Leaving the index invalid if no setting explains its entries | So it looks after a real change of an expression, or a loss. Every such unique index would then refuse writes until somebody ran REINDEX. |
| Storing each writer's settings with the index | Older rows have none, and writers may differ, so that no single index is right for all of them. |
| Always running the function under its index's `Origin` | A query's own call would still use its session's. It also changes what works today, and in PostgreSQL. |

The first 1,000 rows may also not tell two zones apart. The rebuild then keeps its own. Reading on until they do would put whole passes over the table before every rebuild of a function that uses no zone, while a unique index's writers wait.

**Cost.** Such a rebuild first evaluates up to 18,000 rows, if the index's maker or any role has one of those settings.

**Meanwhile.** Give the function its setting with `ALTER FUNCTION ... SET`.

**Test.** `TestARebuildHasTheZoneOfItsOnlyWriter` failed before the fix. `TestARebuildHasAZoneThatOnlyASessionHasSet` failed before the second.
