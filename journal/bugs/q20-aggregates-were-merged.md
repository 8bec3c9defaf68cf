# Q20. Two different aggregates were taken for one

Status: fixed.

**How it showed.** `json_agg(ok), json_agg(ok::int)` gave the same, and so did two calls of
`array_agg(gen_random_uuid())`, or two aggregates of one name in two schemas.

**Cause.** Calls were merged by name and by arguments, whose types and volatility were ignored.

**Fix.** The types of arguments count, at every depth, as does the aggregate's identity. Volatile calls are never
merged.

**Test.** `sqltest/testdata/effects_once.sql`.

**Cost.** None.
