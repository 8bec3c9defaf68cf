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

## Rounds with a far witness

The code is `cluster/clock/pairing.go`.

**Problem, and how we knew.** Once [a witness in another region](witness-in-another-region.md) was the default, no round shared frames. Each went to two neighbours, a far witness and a spare,
so it was eight messages on Control. On [50 machines](fifty-machines.md#the-eighth-cluster) those were 42% of all packets between nodes: 2,800 a second from each node, at every load. Every search asked the time servers,
and the nearest region's then stayed the witness or the spare one, so it sent 5,000 to 7,000.

| Change | What it saves, by count |
| --- | --- |
| One neighbour and not two, since the far witness is a second machine | two messages of eight |
| The far witness and the spare are of the asker's own bucket, in the two nearest regions | Their links carry replication at every beat. No node is asked by more than its share. |
| The questions leave with the frame that ends the beat. The neighbour and the spare answer on Live | five packets of the other six |
| A search that is not for a late round leaves the time servers out | their extra 2,000 to 4,000 packets a second |

So a round has one packet of its own, and a node has one round for each beat, which is 125 to 500 a second. In `TestFramesForATransfer`, with three nodes a region and 300 transfers a second at each:

| | Frames for a transfer | On Control |
| --- | --- | --- |
| Near witnesses | 12.8 | 0.4 |
| A far witness, before | 16.5 | 6.4 |
| A far witness, with a pair | 12.2 | 1.2 |

A pair takes fewer frames than near witnesses do, because its rounds are 4 ms apart and not 1. We could not time it: fifteen real nodes on four cores of a machine with a load of 150 took 270 ms for a transfer at 150 a second.

**It is as safe as before,** since only who is asked has changed, and how a message travels. `panel.choose` judges every round by the same rules. A node keeps to a pair only if that pair alone would have ended its search.

**The nearest region is always asked.** On 50 machines each region's slowest 1% were slower by about the difference between its nearest region and the next. By reading, a stall of the asker lets the answers to a search arrive in any order, and
the first far one then had every round for a second. Now the bucket's node in the nearest seat's region stays the first witness, and the one that ended the search is the spare.

| Considered | Verdict |
| --- | --- |
| The far witness answers in its own beat too | It saves the last packet, about 1% of a core. But every read and every commit that holds a prepare would wait half a beat more. |
| A spare in the nearest region, as before | Its link is quiet, so that is two packets a round. Without it, a stall of the far witness costs those who wait the difference to the next region, or a search: 10 to 60 ms. |
| No far trip for a read | [Impossible](stopped-clocks.md#what-cannot-be-done). A read's median stays at the trip of 30 or 40 ms, and its own hops. |

Looking up members' regions was another 1% of a node's CPU there, fifty binary searches for each question and answer. It now goes by the id.
