# Witnesses' rounds share frames

Status: in use. The code is `cluster/clock/sharing.go`.

**Problem, and how we knew.** At cb830dda a node began a round of [witnesses](stopped-clocks.md) as soon as the last had ended. With
three nodes a region, one that took 1,333 transfers a second ran 1,760 rounds. A round is up to six messages, and each was a packet on the
Control connection. Counted by source, they were 7.3 of a transfer's 15.8 frames. Switching witnesses off saved 17% of the loaded region's CPU.

| Option | Gain | Price |
| --- | --- | --- |
| 2 ms between rounds | 9% of the region's CPU, measured | 1 ms for a read, and the rounds still have packets of their own |
| Rounds on Live, and up to 4 ms between a region's frames | 20%, measured | 4 ms for a read |
| **Rounds on Live, with the gap of 1 ms as it was** | [with the tick](ticks.md), 4 to 8% of all nodes' CPU | a question and its answer each wait for a frame |

A round that waited for the last one to end would now wait for two frames more. So shared rounds overlap, at most two in a millisecond.
They set no timer: the next caller or the next answer starts one.

**One round for each frame.** Where a link is waiting for its tick anyway, the round now begins just before that tick. Several rounds used to leave in one frame, and
yet a caller who came within half a millisecond of the last could miss that frame. Now a node has at most one round for each tick, and nobody misses it.

By itself, sharing takes `TestFramesForATransfer` from 16.7 frames for a transfer to 12.9, and those on Control from 6.4 to 0.4. That is in the simulator, with
three nodes a region and 300 transfers a second at each.

**When Live is full or broken.** A late round already led to a search, and searches stay on Control. But the search finds the same
witnesses, so every read would wait up to 50 ms for the next one. And a link that is steadily slow never makes a round late. So a node
whose shared rounds have all been slow for 100 ms goes back to Control, and tries one shared round every 250 ms. "Slow" is measured
against its own rounds on Control. With a fixed limit, a node that is short of CPU would go back to the costly way just then.
The allowance is 8 ms, for the wait of a question and its answer for their frames. It grows to 16 ms with the tick of the node or of a witness.
For a while it was a fixed 16 ms, and the test's slow link was raised from 15 ms to 25 to match. That kept a link in use that added 15 ms to every read, and was undone.

At first a failed trial held its reads up until the next search. It is now followed by a round on Control after 4 ms.

**Tests.** `TestFramesForATransfer` runs in CI, and bounds a transfer's frames and those on Control.
`sim/sharedrounds_test.go` drops and delays the questions and the answers on Live.
