# A witness in another region

Status: the default. The first part is as it was written when this was an option. [The second](#it-becomes-the-default) says what has changed.

**Problem.** A node's [witnesses](stopped-clocks.md) are the two nearest other machines. With three machines in a region, as the manual advises, they are each other's witnesses.
Three virtual machines on one host stop together. A review stopped one region of fifteen real nodes with their clocks, and woke it cut off.
All six reads there missed an acknowledged commit. That is [KB10](bugs/5e2a1ea6/kb10-three-machines-stop-at-once.md), which only the simulator had shown before.

**The rule** (`clock/abroad.go`). A round of witnesses ends only once a node of another region, which has time, has answered too. The usual two must still answer, and that
node may be one of them. So the option only adds to what is covered: any two machines, or any number in the client's region.

| Option | Verdict |
| --- | --- |
| **One more answer, from another region** | Built. |
| The same by default | A local read would take 31 to 41 ms in place of 0.7, for a fault that separate hosts prevent. |
| Do without that answer when no other region is live | That is just what a woken region sees if it is cut off. So a cluster of two regions cannot both have the option and survive the loss of one. |
| Three witnesses in the region | It needs four machines, and a host with four guests still stops them all. |
| Ask only the other regions' time servers | Five nodes would answer every round of the cluster. Each node also asks one node of each other region, chosen by its own rank, and keeps to the first that answers. |

**What it costs.** [The guarantees](../docs/guarantees.md#a-whole-region-that-stops) have the table: one round trip to the nearest other region for each read, and for a write of one range.
It is from fifteen processes on eight shared cores, each with its own boot id, behind relays with the five regions' round trips. One client in each region ran 30 reads and 30 updates
of a row whose lease was there. There was one run with the flag and one without. The peak rate was not measured, nor the loss of a region under load.

**Tests.** The review's case, with the flag added, had no stale read. `sim/witnesses_test.go` has the same story with and without the option, a stale read, and the loss of the witness's region.
Up to one random seed in sixteen sets the option. In those of `-episode migrations`, a whole region then stands still in two stops of three.

## It becomes the default

**Problem.** With the option off, the advised shape of a region gave stale reads if its guests shared a host, and an option is no fix. But an independent test
of the option found that it could not be the default as it was. The loss of either of two regions stopped the other, [`recover` never ended the wait](bugs/94960018/wa1-recover-never-ends-the-wait.md),
and the first node of a second region was a single point of failure. The third row of the table above was a wrong guess.

| Option | Verdict |
| --- | --- |
| Ask a far witness only where the other regions could carry on without this one | Unsafe. The region with three seats then has no protection. In four stops of four that woke cut off, stale reads missed their bound, 1,026 times in all. The other region also has time for 2 s more. |
| Have `recover` turn the wait off | Reasoned only. It mends neither a cluster of two regions nor a growing one. |
| **Always ask, and do without only once three seats of this region say that their loans to other regions have run out** | Built. |

**Why that is safe.** A node's `Earliest` is the third-highest lower bound, so it is at or below the bound of one of any three seats. That bound is at most the seat's counter at its reply,
plus the two seconds for which a reply counts. The seat remembers the highest such value for other regions, and a stop of its own clock does not change that. A node whose `Latest` is above
the value of three seats is therefore above all that was past elsewhere. Timestamps then tell no age, as the whole region may have stopped, so stale reads are treated as fresh ones.

**Four holes in the first sketch,** which were found by reading. Each has a test.

- **A node's first time was no loan.** Only a poll from a node that was fit counted, so a node that was just back, leaving or short of a disk had time that no seat knew of. To count every poll would let a node that speaks but cannot hear hold the others up for ever.
  A poll now says whether its sender hears three seats, and a node takes no time from polls that did not. That costs one more round trip whenever a node gets its time. It closes the same hole in the loans of small clusters.
- **A restarted time server knows no loans,** while the asker may still count its predecessor's reply. Only the process that speaks for the seat vouches.
- **A far witness that restarts as the region wakes** takes the time of its three seats, and has seen no setback. Replies now say how far the loans to other regions reach, and a new process is no far witness until those that were open at its first reply have run out.
  To wait two seconds after every start would have been simpler. It would stop a cluster whenever the only node of its second region joined or came back.
- **The executor of hot rows takes a shipped transaction's timestamp,** so one with the flag false could answer a protected gateway wrongly. The request now says that it needs a far witness. Refusing it would have left a mixed cluster with two executors.

**The upgrade.** The loans need new forms of the poll, the reply and the answer, so the default takes effect at version 26. Before that, a node with the explicit flag is protected as in 0.1.0, and cannot do without another region.
Its readiness, `status` and `node drain` say so.

**The model.** `clock.TestARegionDoesWithoutAFarWitnessOnlyIfNoOtherHasTime` goes through every way to give up to six nodes the seats and split them between regions, every set that the asker can hear and that can answer,
and every set from which a far node can have its time. It has no time in it. `sim/regionstops_test.go` has the stories, and stops each region of clusters of one to five regions under load.
Six random seeds in seven have the default, unless they have no witnesses at all. In `-episode migrations`, half of their stops are of a whole region.

**What it costs besides the trip.** A round with a far witness shares no frames, and two near leaseholders no longer attest. In the simulator, with three nodes in a region and 300 transfers a second at each,
a transfer takes 16.5 frames, 6.4 of them on Control. The bounds for near witnesses are 14.0 and 0.5. The loss of the smaller of two regions stops the larger for two seconds.
[Pairs](shared-rounds.md#rounds-with-a-far-witness) later took those frames back, and [far attestations](far-attestations.md) most of a transfer's wait.
