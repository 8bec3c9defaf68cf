# P1. A transfer that was sent whole starved behind interactive transactions

Status: fixed.

**How it showed.** While clients kept locking each of two rows for a second, one call that uses both got no answer for as
long as they went on.

**Cause.** A recall of several rows gave up after 350 ms. Each row was then recalled alone, by a transaction with no age,
and let go again before the other was had.

**Fix.** A recall is as old as the eldest member that waits for it. Once it has one row it keeps that, and asks for its
members' other rows: for 350 ms, and four times longer each time that the same member has missed them. The rows are then
reserved for those members. A recall gives way in a deadlock, so that no client fails for its order of locking.

That was not enough for 150 clients on three hot rows, a quarter of them interactive: in the simulator whole transactions
still waited 41 to 64 s, and interactive ones 25 s. Recalls were in each other's way, a member that had met a recall in
the middle of its run was locked for by nobody, and recalls gave way for ever. Now one recall locks for all members whose
rows are connected, a member first runs to its end, and after three misses a recall no longer gives way. The longest wait
is then about 16 s, with half as many commits again. Sending starving members back to take locks was tried on real
processes, and only lowered the rate.

A queue that is in order can still be long. With 150 clients that mostly lock one row, which then changes four times a
second, it is 25 to 39 s deep. Beside faults of 10 to 17 s, 21, 26 and 51 of some 3,500 payments had no answer after
45 s in three runs on a busy machine, the last with the final code. It was 58 before.
[That is still open](new-crowded-rows.md), and has the figures for a mixed load.

**Test.** `TestGroupsGetTwoRowsThatOthersKeepLocking` and the other scenarios in `sim/starvation_test.go`.

**Cost.** While a recall waits for a member's second row, the first stands still, as it would in PostgreSQL. That is
350 ms at first, and for a member that has missed its rows three times 22 s at most, or 2.8 s if several others wait. A younger transaction in a deadlock
with such a recall gets `40001`.
