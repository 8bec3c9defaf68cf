# OL2. The archiver exited if an old address had another cluster

Status: fixed. An independent test of the operator's tools saw it once.

**How it showed.** The node at `--host` was decommissioned, and became a spare database. When its other node restarted, the archiver turned to that address.
It exited, said that the cluster lacked commits, and advised `--stop`.

**Cause.** It took any node's refusal for its own cluster's.

**Fix.** Each of its requests names its cluster, which it reads from its place at a start. A node of another cluster does nothing, and the archiver
turns to the next address. It exits only if all its addresses have other clusters.

**Test.** `TestTheArchiverPassesOverAnAddressThatHasAnotherCluster`.

**Cost.** A request has one more field. A node of another protocol still ends the archiver, as it must after an upgrade, since it cannot say whose it is.
