# K4. A founder's old copy served alone at another path

Status: fixed for another path of the same machine. Found by a second reader of [the argument](../5e2a1ea6/kb69-a-founders-copy-serves-alone.md) that no fix exists, which holds only for a whole machine.

**How it showed.** A copy of the first node's folder from before the cluster grew was started at another path, with no `--join`. It served its old rows, and took commits.

**Cause.** The machine's list of peers is named after the folder's path, and a node read only its own.

**Fix.** It also reads the lists of its cluster at other paths. Those of the machine's other nodes name this node, and are passed over.

**Cost.** To run such a copy by itself on purpose, on that machine, takes `REGIONFAST_PEERS_DIR=off`. A folder `outgrown-NUMBER` has a cluster id of its own, and needs nothing.

**Test.** `TestAFoundersCopyWaitsForThePeersThatItsMachineHasListed` in `server/node`.
