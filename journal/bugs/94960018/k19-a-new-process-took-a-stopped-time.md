# K19. A new process took its time from servers that had stopped

Status: fixed, unless nodes share machines. A review of the known bugs pointed it out. [WA4](wa4-restarted-time-server-lost-half-a-stop.md) is the case in which only two seats have stopped.

**How it showed.** In the simulator, two of three or four nodes stopped with their clocks, and a third restarted as they woke. A snapshot was then up to 1.9 s below what another process had seen as past. No wrong row was shown on real processes.

**Cause.** The two had three seats, so the new process took their time. It had no former course, and yet counted as the third machine.

**Fix** (`clock/newcomers.go`). The seats of such a cluster do not answer a new process until its predecessor's loan has run out, and a process that has never had time does not stand for that loan in a round.
With four nodes, a round that relies on a process in its first two seconds needs the fourth node's answer too. [A region with three seats](../../witness-in-another-region.md#it-becomes-the-default) has a rule of its own.

The first attempt had only the seats' part and the fourth node's. Both stories still failed, under about one seed in thirty, since the new process answered without time, and that ended the wait for the loan.

**Cost.** In a cluster of up to four nodes on separate machines, a node that is killed and started again at once has its time up to two seconds later. With four, a restart while another node is down holds statements up for two seconds more.

**What is left.** The rules count the nodes that hold seats. If five hold them, but on so few machines that two have three seats, neither applies. [The guarantees](../../../docs/guarantees.md#a-machine-that-stops-with-its-clock) ask for a machine for each node.

**Tests.** `TestTwoOfThreeNodesWakeAboveWhatTheThirdSawBeforeItRestarted` and `TestTwoOfFourNodesWakeAboveTheFourthIfTheThirdRestarts` in `sim`.
