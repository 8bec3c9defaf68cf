# OA3, OA6. A statement evaluates by the wrong release's rules

**Status:** open.

**Who found it.** An independent test of the operator's tools.

**How it showed.** Both need a release with new time zones. A cursor that was open during `finalize` went on by the new zones, so that a query for one day returned another's rows (OA3). Before `finalize`, an upgraded node gave `42P10` for an upsert on a partial index whose predicate had a literal time (OA6).

**Cause.** By reading, `batch.runStep` takes the rules from the newest catalog, also for a FETCH that resumes a plan. `IsInferred` in `plan/insert.go` leaves the rules of its `types.Env` unset, which means the latest.

**Test.** `TestACursorKeepsItsRulesAcrossTheSwitch` (OA3) and `TestAnUpsertFindsItsPartialIndexByTheFormerTimeZones` (OA6), in `sql/session`, are expected to fail.
