# SL14, SL15. After a schema change, a policy found a deleted member, or failed a report

Status: fixed. SL15 was a lead of [an independent test of policies](test-of-reindex-policies-and-upgrades.md), and came with [the fix of KB27](kb27-deleted-member-still-reads.md). SL14 was found while that was mended.

Both are of a transaction under READ COMMITTED that only reads.

| | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| SL14 | The table of members was rewritten, and a member was then deleted. That member's open report, whose snapshot could not move, still got the rows. | A report [outlasts a rewrite](e7-schema-changes-fail-reports.md) by reading the old keys. The check of its look-ups found those unchanged. | A look-up in a table that has lost any of its keys counts as changed, so the statement gets `40001`. |
| SL15 | A table that the report had read got an index or a comment. Its next query of another table, which has a policy, got `40001`. | The snapshot moved up for the policy's sake, past a change that the transaction's catalog could not follow. | The snapshot then stays, and the look-ups are checked instead. |

**Test.** `TestAMemberThatIsDeletedAfterARewriteSeesNoMoreRows` in `server/node`, and `TestAnIndexOnAnotherTableFailsNoReportWithAPolicy` in `sql`. Both fail without the fix. The store in memory does not show SL14.

**Cost.** Such a statement confirms the catalog's lease once more. A report whose snapshot cannot move also fails after a REINDEX or a DROP INDEX of the table that its policy reads.
A schema change that commits between that confirmation and the move can still give `40001`.
