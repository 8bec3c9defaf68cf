# K7. An emptied node founded a new database, and kept it beside its cluster

Status: fixed from when a peer reaches it. Until then no fix is possible, short of ending the start with no flags. Found by a reading of the manual.

**How it showed.** A node with no `--join` and no certificates lost its folder, its stamp page and its list of peers, and started while its peers were silent. It founded an empty database, and served that at its old address for good.

**Cause.** It listened for its old peers only for the two seconds before it founded.

**Fix.** A database of one node that was founded without `init` exits when a member of another cluster dials it as one of its own. It deletes nothing, and its error says how to keep it, or to rejoin.

**What is left, and why it must be.** Take `regionfast start` on a new machine, and the same on a wiped machine whose peers are out of reach. The node has the same flags and storage in both, and gets no message in either. The first must serve, so the second does.
To found only on `init` would end that, but would break every script and container that starts a database as the README does. `--join` or `--certs` gives that behaviour, and `status` warns of a member that has no other node in its `--join`.
`init --alone` is the operator's word that a new cluster is meant.

**Cost.** A new database at the address of a member that was never decommissioned exits when that cluster comes back.

**Test.** `TestADatabaseThatAnEmptiedMemberHasFoundedStopsOnceItsPeersAreBack` in `server/node`.
