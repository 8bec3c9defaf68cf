# O21. After a restart, `regionfast.as_of = '-20s'` was not 20 s ago

Status: fixed.

**How it showed.** An interval that reached to 8 s before a mistake read the state after it.

**Cause.** The interval was taken from the cluster's time, which jumps at a cold start.

**Fix.** Within a clock epoch it still is, so a wrong wall clock does no harm. Across a cold start, the wall clock says
how long the outage was.

**Test.** `TestAnIntervalIsRealTimeAcrossARestart` in `server/node`, and `TestAgoCountsRealTime` in `kv/walltime`.

**Cost.** None.
