# OA1, OA8. An index is wrong after an upgrade switches the rules

**Status:** fixed.

**Who found it.** An independent test of the operator's tools.

**How it showed.** Both need a release with new time zones or expressions, and were shown with the one that `TestBuildTheNextRelease` builds. A `CREATE INDEX` that ran during `finalize` kept entries of the old rules, so queries gave wrong rows and a unique index took a duplicate (OA1). When the node that built an index's copy was restarted, entries that had to change stayed, and some that had to stay changed (OA8).

**Cause.** `doneAhead` in `ddl/workahead.go` does not compare the rules under which the work was done. And `adopt` in `session/schema_online.go` resumes a copy as an ordinary job, without the writers' settings or the watch on row security.

**Fix.** The rules are part of what a task's result depends on, so work from before the switch is done again. A node that helps with a share has the builder's rules or later ones, and in that case the statement meets the later ones at its turn too.
`sessionForJob` makes the session of whoever takes a job or a share over, and gives a copy the same `mendingSession` as its first builder had.

**Cost.** A build that spans the switch runs twice.

**Tests.** `TestAnIndexThatIsBuiltAcrossTheSwitchFollowsTheLatestRules` (OA1) and `TestACopyThatIsTakenOverHasTheEntriesThatItsFirstBuilderWouldGiveIt` (OA8), in `sql/session`.
