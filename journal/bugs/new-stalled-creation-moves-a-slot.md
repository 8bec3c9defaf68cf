# A stalled creation moved a slot that another session was using

Status: fixed.

**How it showed.** It was found by reading, and then reproduced. No random run had met it.

1. A slot is made in two transactions. The first takes its hold, and the second sets its start. A node stalls between them.
2. Its client goes to another node, and finds the slot there. It drops it and makes it again, or begins to consume it,
   or copies the tables and means to stream afterwards.
3. The first node wakes, and moves the slot to the present. A stream that starts next skips the changes in between.

**Cause.** The second transaction took any slot of that name for its own, and started it at the present, however late
that was.

**Fix.** It starts the slot where the first transaction committed, which is before anyone can have seen it
(`sql/feed/slot.go`). The first marks the slot as `Starting`, and whoever streams from it or advances it clears that mark.
If the mark is gone, or the slot has been made anew, the second fails with `55006` and changes nothing.

An earlier fix looked only for a reader or a new position. It missed a consumer that had left again without confirming
anything, and one that had yet to stream.

**Test.** `TestAStalledCreationMovesNoSlotThatAnotherSessionUses` in `sql`, and
`TestAStalledCreationSkipsNothingOnceTheSlotHasBeenSeen` in `sql/feed`.
On three real nodes, with the creator paused at random, 18 of 448 slots that another node had seen began later than that.
With the fix, none of 482 did.

**Cost.** A slot's JSON has one more field while it is being made.
