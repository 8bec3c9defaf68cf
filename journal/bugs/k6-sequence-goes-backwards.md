# K6, T12. A sequence went backwards between nodes, and within one session

Status: fixed.

**How it showed.** Ten deposits of 100, one after another through two nodes, each read the balance from the entry with
the highest id, and left 700. One session drew 1, 2, 251, 4 while some of its transactions were shipped.

**Cause.** Each node drew from a block of its own, whatever `CACHE` said.

**Fix.** Under `CACHE 1` a call uses the node's latest block only if that was reserved after the statement's first call,
and after the newest row that the transaction has seen (`sql/sequence/ordered.go`). Otherwise it waits for the next
reservation, which serves all that wait. A statement that keeps drawing asks for eight times as much each time. A
transaction that runs again gives its values back instead of keeping them, so it gets them again only if nobody has
drawn since. A member of a group counts as one statement through all its runs, so that it need not make a trip while it
has the turn for a hot row. With a larger `CACHE` a node keeps its blocks, but drops one that lies below the session's
last value. A reservation whose outcome is unknown now also ends the right to give the last block back, which was
suspected of repeating values.

At first every reservation locked the position, so five nodes took turns, and an INSERT took 676 ms. Now a node that
finds others drawing too only adds to the position, which commutes (`shared.go`).

**Test.** `TestASequenceRisesThroughEveryNode`, `TestATransactionThatRunsAgainDrawsAboveWhatItHasSeen`,
`TestTheRowsOfABulkLoadShareTheirTrips`, `TestNodesThatShareASequenceDoNotQueueForIt` and
`TestASessionsValuesRiseWhereverItsTransactionsRun` in `sql`. Two tests that count trips now give their sequences `CACHE
100`.

**Cost.** Two trips in each statement that draws, and existing sequences pay it too. In five regions on one machine, one
run each, `CACHE 1` against `CACHE 100`: a lone INSERT in us-east took 134 ms against 68; 50 clients in all regions made
166 inserts a second against 588, and 174 postings to one hot account against 258; 50,000 rows took 1.7 s against 0.8.
Those postings used about seven values each, against four. An INSERT now also needs the range that holds the sequence. A
transaction that draws under a row's lock holds it for those trips, so queues for hot rows drain more slowly. This fix
at first also caused a regression. With 150 clients that mostly lock a few rows and all draw, 80 s gave 1,510 payments
and 56 with no answer after 45 s, where the release before it gave 2,883 and 35. Members of groups lost their turns
while they waited for a value, and were sent back to take locks. Since that was mended, a minute has given 2,830
payments and no such wait. See also [crowded rows](new-crowded-rows.md) and [the overload](new-overload-makes-payments-wait.md). A value cannot be drawn before the lock and
still be in order, so at least one of those trips is unavoidable. `ALTER SEQUENCE ... CACHE 100` gets the speed back.
