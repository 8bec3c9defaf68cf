# A payment queued for 20 s more when the executor of hot rows stopped

Status: fixed.

**How it showed.** In a run of the ledger (seed 252000003, at b3e511a5), a node was drained during an overload. A payment for 15
accounts that had begun 21 s before that node stopped had no answer after 45 s. That one was not traced. In two more runs, which
were, 20 whole transactions took over 27 s. Nine of them, the longest two included, had been at two executors: for example 17 s
at the first and 20 s at the second, which then said `53000`. [The limit](new-crowded-rows.md) is 20 s in all.

**Cause.** A shipment tells the executor how long the transaction has queued already. If the executor stops or loses touch, it
withdraws the transaction, and the gateway ships it to the next. It sent the same bytes again, and so the old time.

**Fix.** The second shipment includes the time at the first executor.

**Test.** `TestTheTimeAtAnExecutorThatStopsCountsAtTheNext` in `sql`. The two traced runs (seeds 252000003 and 252000004)
were repeated with the fix. The longest transaction that met two executors then took 26 s, of which 5 s at the second. Nothing hung
in any of the four. Others still took up to 34 s, in an overload: the longest were run again and again beside migrations.

Their traces show two things. One had queued for 16 s at its gateway, and then for 14 s more at the executor, which refused nobody
until eight of its waits there had moved on. Now each such wait stands for 2.5 s, as at a gateway, so one with 4 s left needs two.
`TestAMemberThatHasQueuedAtItsGatewayHasLessTimeAtTheExecutor` in `sim` is for that. No other of the 964 traced transactions left an
executor with over 21 s spent. The rest of the time went into waits for migrations, up to 12 s in all. Those do not count, as
PostgreSQL would wait there too. The load was not run again after this change.

**Cost.** Availability: such a transaction gets `53000` sooner, in a queue that moves.
