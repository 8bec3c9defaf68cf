# With one node in a region, the witnesses make a transfer miss its time

Status: open. It is the cost of [the fix for stopped clocks](kb1-woken-machine-answered-by-an-old-time.md). Our own measurement found it, and an independent test of the core saw it too.

**How it shows.** A transfer from us-east takes 100 to 116 ms, where one round and less than a trip more would be 100. An ORM's transfer waits for witnesses after each
lock and at each `nextval`, and so holds its rows for longer. Its p99 was 5.9 s, where it had been 0.3.

**Cause.** No answer is safe without a trip to two other machines, and here those are in other regions. [The attestations](../../attestations.md) have
the designs that we tried, and their figures. With three nodes in a region a transfer takes as long as before.

**Test.** `TestD19ATransferTakesOneRound` in `checks/clauses` fails from us-east. It is timed, so it needs `-slow`, and CI does not run it. Its limit is unchanged.
`TestACommitFromARegionOfOneNodeTakesOneRound` in `sim` is expected to fail: that commit takes 98 ms, where the trip to its majority takes 65.
