# OA1, OA8. An index is wrong after an upgrade switches the rules

**Status:** open.

**Who found it.** An independent test of the operator's tools.

**How it showed.** Both need a release with new time zones or expressions, and were shown with the one that `TestBuildTheNextRelease` builds. A `CREATE INDEX` that ran during `finalize` kept entries of the old rules, so queries gave wrong rows and a unique index took a duplicate (OA1). When the node that built an index's copy was restarted, entries that had to change stayed, and some that had to stay changed (OA8).

**Cause.** By reading, `doneAhead` in `ddl/workahead.go` does not compare the rules under which the work was done. And `adopt` in `session/schema_online.go` resumes a copy as an ordinary job, without the writers' settings or the watch on row security.

**Test.** `TestAnIndexThatIsBuiltAcrossTheSwitchFollowsTheLatestRules` (OA1) and `TestACopyThatIsTakenOverHasTheEntriesThatItsFirstBuilderWouldGiveIt` (OA8), in `sql/session`, are expected to fail.
