# Z4. After a loss, a subscription's tables stay closed until its parts are undone

Status: open. An independent stress test found it.

**How it showed.** A subscription was applying 200,000 rows of 2 KB in parts. After 8 s its region and its source were
stopped. The table took no write for 19.6 and 22.7 s. After 20 s of narrow rows, it took none for 59.2 s.

**Cause** (read). `worker.takeOver` waits 5 s for the claim. `worker.revert` then undoes 10,000 keys or 2 MiB at a time, each
with several trips, and releases the tables only at the end.

**Test.** There is none. The symptom is a length of time, and the tests of subscriptions run real processes on the real
clock. So the machine's load would decide whether a quick test passed.
