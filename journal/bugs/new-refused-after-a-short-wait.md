# A transaction could be refused for a crowd after a short wait

Status: fixed.

**How it showed.** Five of 10,000 simulator seeds failed at 9b74f952: 140000311, 140001385, 140002841, 140003689 and
140009957. In each a transaction got `53000` after 3 to 9 s, where the simulator allows that only after 10 s in a queue.

**Cause.** [The limit on lock queues](new-crowded-rows.md) goes by a forecast: the turns ahead, times the pace of the
last few handovers. In all five there were only 10 to 26 turns ahead, but the last handovers had taken 0.9 to 1.7 s
each. A few slow holders, or a passing fault, are enough for that.

**Fix.** A forecast counts at once only if 40 turns are ahead, which is too many at any pace of a WAN. In a shorter
queue it counts once the transaction has waited for 10 s.

**Test.** `TestNoTransactionIsRefusedForACrowdAfterAShortWait` in `sim`, with a planted bug. The five seeds pass.

**Cost.** In a short queue that really is too slow, the refusal comes up to 10 s later.
