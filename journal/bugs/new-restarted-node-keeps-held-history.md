# A restarted node was suspected of collecting versions that a backup or a slot still held

Status: fixed.

**How it showed.** It did not. The collector ignores holds while its timestamp for them is zero, and a node that cannot
read the holds seemed to stay so.

**Cause.** None. A node calls `KeepHistoryFrom(0)` before it starts, and the store turns that zero into the lowest
timestamp. So it collects nothing until it has read the holds.

**Fix.** None was needed. The rule had no test, and now has one that fails if the zero is stored as it is.

**Test.** `TestHeldHistoryIsKeptByANodeThatHasYetToReadTheHolds` in `sim`.

**Cost.** None.
