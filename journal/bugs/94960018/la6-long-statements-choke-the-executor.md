# LA6. Long statements on a hot row choke the executor

**Who found it.** An independent test of the system at its limits.

**How it showed.** A hundred sessions each changed a busy row and then ran a long query in the same transaction. One node after another became full, and another role's transfers on other rows waited 25 s.

**Cause.** All gateways' long work ran on one node at full priority, and the retries then went to the next. The finder blamed `Session.bulkLine`, which let no member rest. But that was never asked, since a member's session had no `priority.Work` at all.

**Fix.** A member has one, and rests like any long statement, unless it has the turn for its rows and is within that turn's time.

**Cost.** On a busy executor, the first run of a member that computes for over 5 ms is bulk work, as it would be at its gateway. Its rests count against its patience, so it may run once more.

**Test.** `TestAShippedStatementIsBulkWorkUnlessOthersWaitForIt` in `sql/session`. The simulator runs no SQL, so it has no story for this.
