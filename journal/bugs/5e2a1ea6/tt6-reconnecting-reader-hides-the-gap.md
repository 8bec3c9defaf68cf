# TT6. A second reader that reconnects hides a lost history every time

Status: fixed. Found by an independent test of the clients and connectors. 5e2a1ea6 has it too. The fix of [KB14](../new-consumer-skips-after-folders-are-put-back.md) misses it.

**Promise.** If another reader has used the slot after folders were put back, a lost position passes by a chance of about one in 250,000.

**How it shows.** No reader confirms anything.

1. Make a slot, insert row 1, and read it. Stop the node, copy its folder, and start it.
2. After 10 s, insert row 2. The consumer reads it, and keeps that position.
3. Put the copy back. Insert row 3, and row 4 after 14 s.
4. A second reader names no position, and reads row 1. It reconnects from the end of that transaction, and reads the rest.

The consumer is then let in, and gets only row 4. It keeps row 2, and never has row 3. That was so in two runs of two.
If the second reader does not reconnect, the consumer gets `22023`.

**Cause (read).** `noteStart` in `sql/feed/fork.go` takes any reader with a position from before the fork for the slot's consumer, even if it was sent that position after the fork.

**Fix.** No reader ends the doubt.

**Test.** `TestASecondReaderFromBeforeTheCopyDoesNotHideALostHistory` in `server/node`.

**Cost.** For a week after each cold start, every consumer must bring a position that it was sent, the slot's own, or a recent current LSN of its node.
