# A2. After a failover, the limit on shipped transactions swung between too narrow and none

Status: fixed.

**How it showed.** At 1,500 locking transfers a second, waits reached 43 s after the executor's region was cut off, and
the backlog did not drain.

**Cause.** Late answers took each lane to its floor. Two seconds later the ceiling ended, the whole backlog was shipped at
once, all of that was late, and the lane was at its floor again.

**Fix.** A lane keeps its ceiling, which rises with timely answers, for as long as it holds shipments back.

**Test.** `TestALanesBacklogDrainsAfterAFailover` in `kv/admission`. Its longest wait was 11.8 s, and is now 4.2 s.

**Cost.** None. It adds no capacity: one node still runs all these transfers.
