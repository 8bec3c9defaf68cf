# A schema change whose node died could hold its table's users for most of a minute

Status: fixed.

**How it showed.** In the simulator, a change whose prepares had twice been late got a window of 14 s. Its node was
killed, and readers of the view waited until they got `57P03`.

**Cause.** A notice that is never ended lasts until its window closes, and windows double up to 48 s.

**Fix.** A change commits only if no holder's row has been written since it read them, and a dead node's row is soon
marked. So a holder ends the notice of a changer that is gone at the first such write.

**Test.** `TestAViewIsUsedSoonAfterItsChangerHasDiedWithALongWindow` in `sim`.

**Cost.** Protocol: one more timestamp in a notice.
