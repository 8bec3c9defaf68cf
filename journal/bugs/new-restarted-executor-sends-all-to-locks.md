# A hot row stalled for half a minute when its executor came back

Status: fixed.

**How it showed.** 120 clients posted to one account. Its executor was killed, which cost under 2 s. When that node
started again, throughput fell from hundreds a second to between 3 and 25, and clients waited for 21 to 40 s, in three
runs of three.

**Cause.** A node counts as the best executor once it is live and fit, which is before its SQL engine has started. It
answered that it was not ready, so every client queued for the row's lock, and that queue took far longer to drain.

**Fix.** A gateway passes over such a node for a second, and ships to the next best. In two runs, the longest wait
around the restart was then 1.5 s.

**Test.** `TestAShipmentGoesToTheNextExecutorIfTheBestIsNotReady` in `kv/ship`.

**Cost.** None.
