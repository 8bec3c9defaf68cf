# OA3, OA6. A statement evaluates by the wrong release's rules

**Status:** fixed.

**Who found it.** An independent test of the operator's tools.

**How it showed.** Both need a release with new time zones. A cursor that was open during `finalize` went on by the new zones, so that a query for one day returned another's rows (OA3). Before `finalize`, an upgraded node gave `42P10` for an upsert on a partial index whose predicate had a literal time (OA6).

**Cause.** `batch.runStep` takes the rules from the newest catalog, also for a FETCH that resumes a plan. `IsInferred` in `plan/insert.go` leaves the rules of its `types.Env` unset, which means the latest.

**Fix.** Each message takes its rules from its transaction's catalog, so parameters are read as the plan would read them. A cursor's query takes its own rules back whenever it goes on. `IsInferred` copies the session's,
and two literals count as equal for a shared plan only if they are so by both sets.

**What was not done.** The zero `Rules` still means the latest. To make it invalid would stop a node at any forgotten place, most of which only format a value. A lint demands the rules of every `types.Env` that is given a zone instead.

**Cost.** None.

**Tests.** `TestACursorKeepsItsRulesAcrossTheSwitch` (OA3) and `TestAnUpsertFindsItsPartialIndexByTheFormerTimeZones` (OA6) in `sql/session`, and `TestAnEnvWithAZoneNamesItsRules` in `check/lint`.
