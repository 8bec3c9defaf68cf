# A transaction can be refused for a crowd after a short wait

Status: open.

**How it showed.** Five of 10,000 simulator seeds failed at 9b74f952: 140000311, 140001385, 140002841, 140003689 and
140009957. In each a transaction got `53000` after 3 to 9 s, where the simulator allows that only after 10 s in a queue.
The runs stopped there, so their histories were not checked.

**Cause.** Not shown. [The limit on lock queues](new-crowded-rows.md) goes by a forecast of the wait, which a fault may
inflate.

**Fix.** None has been tried. The limit stays, as the waits of 45 s that it ended were worse. To try: find which refusal
it is, and trust no forecast before the transaction has waited for half of the limit.

**Test.** `TestNoTransactionIsRefusedForACrowdAfterAShortWait` in `sim` is expected to fail.

**Cost.** None.

**Known issue.** Rarely, a transaction that has waited only a few seconds for a busy row fails with `53000`. It has
changed nothing, and can be retried.
