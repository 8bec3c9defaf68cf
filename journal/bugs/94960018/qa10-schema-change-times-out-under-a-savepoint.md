# QA10. A schema change that times out under a savepoint ruins its transaction

Status: fixed. An independent test of SQL's answers found it, on one node with no fault.

**How it showed.** In over half of the tries COMMIT failed, with `40001` or the old `57014`. In 18 of 9,419 the work was lost in silence, and a few timeouts came as
`0A000`.

**Cause.** The timeout cut an announcement short, after which the transaction could not tell what others had been told. `ROLLBACK TO` ran under the timeout that it
undoes. A check of names took any failure to plan for a changed meaning.

**Fix.** An announcement gets up to 3 s more if the transaction could go on. If even that runs out, the COMMIT gets `40001`.
[Housekeeping](../../housekeeping-never-fails.md) is not timed. An interrupted schema change reports the interruption, whatever its checks have concluded. All 1,500 jobs
of the first test are now stored.

**Cost.** Such a statement can end up to 3 s late. To finish the announcement at the next statement would be prompt, but that one could not learn whether a commit that
was cut short has taken effect.

**Test.** `TestATransactionOutlastsASchemaChangeThatTimesOutUnderASavepoint` in `sql/session` lets the time run out before each step of the change in turn.
