# A stalled creation moved a slot that another session was using

Status: fixed.

**How it showed.** It was found by reading, and then reproduced. No random run had met it.

1. A slot is made in two transactions. The first takes its hold, and the second sets its start. A node stalls between them.
2. Its client goes to another node, and finds the slot there. It drops it and makes it again, or begins to consume it.
3. The first node wakes, and moves the slot to the present. A stream that starts next skips the changes in between.

**Cause.** The second transaction took any slot of that name for its own.

**Fix.** It fails with `55006`, and changes nothing, if the slot has been made anew, has been moved on, or has a reader
(`sql/feed/slot.go`). A reader that has left again without confirming any position leaves no trace. To that one, the slot
begins when its creation ends.

**Test.** `TestAStalledCreationMovesNoSlotThatAnotherSessionUses` in `sql`.

**Cost.** None.
