# A restarted time server stayed silent for as long as most seats had stood still

Status: fixed. Seed 960002499 of the simulator found it. We did not try 5e2a1ea6, or real processes.

**How it showed.** In a cluster of four, two nodes with three of the five seats stood still with their clocks for three minutes, and woke cut off.
A third was restarted meanwhile. Its seat was still silent a minute later. The cluster served, and no answer was wrong, but it had one seat less to lose.

**Cause.** A time server speaks once the counter has passed the `Latest` of three seats. It took the first three to answer, and one of those was its neighbour,
whose counter had run on. That neighbour starts again only once all five seats speak. So the newcomer had to wait three minutes for the others to get there.

**Fix.** While it waits, it takes the `Latest` of all the seats that it has asked since, if that is over 8 s lower. It could have had that very value, had they answered in another order.
Our first fix began the steps anew, and failed: the neighbour was always among the first three.

**Test.** `TestARestartedTimeServerSpeaksSoonAfterMostSeatsHaveStoodStill` in `sim` failed under each seed that we looked at without the fix, and passes under 100 with it.

**Cost.** None was measured. It changes only a time server that is not yet speaking.
