# A witness in another region

Status: built, and off by default. `regionfast start --witness-in-another-region` turns it on.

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
