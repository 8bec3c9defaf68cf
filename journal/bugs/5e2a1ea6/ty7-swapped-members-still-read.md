# TY7. A removed member still passes a policy after its table is swapped by name

Status: fixed. Found by an independent test of the drivers and connectors, on 08335469. [The fix of TY6](ty6-partitioned-members-still-read.md) misses it.

**Promise.** Under READ COMMITTED, a policy looks its rows up as they are at each statement, or the statement gets `40001`.

**How it shows.**

1. The policy of `docs` calls a routine, which looks the role up in `members`.
2. A member runs `BEGIN ISOLATION LEVEL READ COMMITTED`, and reads a table `other`. Update that, so that the snapshot cannot move.
3. Rename `members` to `old`, and an empty table to `members`. Five seconds later, the member's query of `docs` still gets the rows.

That was so in four runs of four, with routines in SQL and in PL/pgSQL. After a DELETE it does not get them. PostgreSQL shows no row, or makes the renaming wait if `docs` was read first.

The same was seen once after replacing a function that a view calls, where the policy's routine reads that view. We did not try that in PostgreSQL.

**Cause (read).** `hasOtherSources` in `sql/lookups.go` finds a table by its id, and does not ask whether it still has its name. `reachedFrom` does not follow a routine into a view.

**Fix.** The comparison with the present catalog also covers which tables bear a looked-up table's name, and the routines that a view calls.

**Test.** The last two cases of `TestAMemberThatIsRemovedInAnyWaySeesNoMoreRows`, which were seen to fail without the fix.

**Cost.** Such a statement also fails if another schema has meanwhile got a table of that name.

**Later.** [One rule](../../look-ups-under-read-committed.md) has replaced the search of routines' texts, and the comparisons of definitions.
