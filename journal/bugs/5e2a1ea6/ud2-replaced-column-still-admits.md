# UD2. A removed member still passes a policy after a column is replaced

Status: fixed. Found by an independent test of the last fixes. It is the rest of [TY7](ty7-swapped-members-still-read.md). 7500bf99 has it too. Release 5e2a1ea6 and PostgreSQL 15 pass.

**The promise.** Under READ COMMITTED, a policy looks its rows up as they are at each statement, or the statement gets `40001`.

**To repeat it,** on one node.

1. Make `members (name, active, next)` with the row `('ann', true, false)`. The policy of `docs` calls a routine, which asks whether the role is an active member.
2. As `ann`, run `BEGIN ISOLATION LEVEL READ COMMITTED`, and read a table `other`. Update that in another session, so that the snapshot cannot move.
3. Rename `active` to `old`, and `next` to `active`. Or drop `active`, and add it again with `DEFAULT false`.

Five seconds later, her query of `docs` still gets the rows. Each form showed in 2 of 2 runs. It passes after an UPDATE of the column, and after `ALTER ... TYPE ... USING`.

**Cause** (read). No row has changed, and `hasOtherSources` in `sql/lookups.go` does not compare the columns of a stored table with the present catalog's.

**Test.** None yet, as it was found last.

**Fix.** A looked-up table also counts as redefined if one of its columns has been dropped or renamed.

**Test.** A case of `TestAMemberThatIsRemovedInAnyWaySeesNoMoreRows`, which was seen to fail without the fix.

**Later.** [One rule](../../look-ups-under-read-committed.md) has replaced the search of routines' texts, and the comparisons of definitions.
