# TY6. A deleted member still passes a policy if the table of members is partitioned

Status: fixed. Found by an independent test of the drivers and connectors. It is [KB27](kb27-deleted-member-still-reads.md) in another form, and 5e2a1ea6 has it too.

**Promise.** Under READ COMMITTED, a policy looks its rows up as they are at each statement, or the statement gets `40001`.

**How it shows.**

1. Partition `members (name, tenant)` by hash or by list. Give `docs` the policy `tenant IN (SELECT tenant FROM members WHERE name = current_user)`.
2. A member runs `BEGIN ISOLATION LEVEL READ COMMITTED`, and reads `docs`.
3. Delete that member's row. Five seconds later, its next query of `docs` still gets the rows.

That was so in every run, also through a view, and after a TRUNCATE. With no partitions it gets `40001`, as it does if a routine makes the look-up. PostgreSQL passes.

Two schema changes pass unnoticed too: detaching the member's partition, even behind a routine, and replacing a view that the policy reads. We did not try those in PostgreSQL.

**Cause (read).** `optimizePartitions` in `sql/plan/partition.go` notes the partitions after the policy has been bound. So `Plan.PolicyUses` has only their parent, and
`confirmLookups` in `sql/lookups.go` checks only its keys, of which there are none.

**Fix.** A policy's use of a table counts for all its partitions. A statement whose snapshot cannot move also compares the views, partitioned tables and routines
that its policies reach with those of the present catalog, and gets `40001` if one differs. The replaced routine was found by the test.

**Test.** `TestAMemberThatIsRemovedInAnyWaySeesNoMoreRows` in `server/node`. All its eight cases were seen to fail without the fix.

**Cost.** Such a statement also fails after a partition has been added to a table that its policy reads. Only READ COMMITTED pays.

**Later.** [One rule](../../look-ups-under-read-committed.md) has replaced the search of routines' texts, and the comparisons of definitions.
