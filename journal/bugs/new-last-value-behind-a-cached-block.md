# `last_value` was below committed ids just after `CACHE` was raised

Status: fixed. No release had it.

**How it showed.** A sequence followed the cluster's time, and was given `CACHE 100`. `nextval` then gave 74,249, and `last_value`
15,911. A dump from those two seconds would have restored a sequence that repeats ids.

**Cause.** While a span lasts, `last_value` is that of the present tick. Blocks lie beyond the span, and under `CACHE 1` their
values commit only after it. Under a larger `CACHE` they commit at once.

**Fix.** Only a span of the present definition is shown (`sql/sequence/read.go`). Otherwise the stored position is.

**Test.** `TestLastValueCoversTheBlocksThatFollowASchedule` in `server/node`.

**Cost.** Just after a busy sequence is altered, a read of `last_value` may wait for two or three seconds.
