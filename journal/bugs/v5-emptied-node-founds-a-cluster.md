# V5, V15. An emptied node founded a second cluster

Status: fixed.

**How it showed.** After a blackout, one machine came up first with an empty folder, and its boot script ran `init`. That
exited 0, and the node served an empty database, which took an idempotency key a second time (V5). A first node that had
no `--join` did the same with no `init` at all, beside its four running peers (V15).

**Cause.** `init` took a refused connection for a node that had yet to be started. A node with no `--join` looked at
nothing before it founded.

**Fix.** The rule is in `server/node/founding.go`: a node founds nothing while a cluster may exist.

- `init` needs an answer from most of `--join`, and waits ten seconds for it. Nodes are counted, and not names, so an
  alias adds no vote. `--alone` skips that. This replaces two narrower rules, on lost probes and on stamp pages.
- A node with no other address to ask, which includes one whose `--join` names only itself, looks for signs of a former
  member: data that was set aside, a stamp page, or a peer that dials it. The stamp page now says whether its node ever
  had peers, so that emptying the folder of a lone node still starts a new database.
- A reboot loses the page. So such a node listens for 1.75 s first, which is longer than the pause between a peer's
  attempts to dial. At the default address it does not wait, since only this machine can dial that.
- `status` warns of a member whose `--join` names no other node.

**What cannot be told.** A node with no `--join`, an empty folder, no stamp page and no list of peers, whose peers are all down or cut off,
has nothing that a new one-node database lacks. With `--certs` and a public SQL address it waits for `init` anyway.

**The list of peers.** An independent test of membership found that an emptied, rebooted founder still founded, although its machine now had
[a list of its peers](5e2a1ea6/kb69-a-founders-copy-serves-alone.md). That list is now a sign too, and
`TestAnEmptiedAndRebootedFounderKnowsItsListOfPeers` shows it. To reuse such a path for a one-node database, remove the file that the error names.

**Rejected.** Keying the page by address as well as by folder would stop a new database on a laptop that had once run a
cluster at the default address. Stopping a lone node whenever a stranger's member dials it would let a reused address stop
a database that is in use, and would end the documented way to read a second cluster's commits.

**Test.** `TestInitFoundsNothingWhileTheOtherNodesAreDown`, which was an expected failure, `TestInitWaitsForMostOfJoin`,
`TestAnEmptiedMemberWithoutJoinKnowsItsStampPage`, `TestARebootedMemberWithoutJoinHearsItsPeers` and
`TestAnEmptiedLoneNodeStartsAnew` in `server/node`.

**Cost.** Scripts that initialise the first node before they start the others need `--alone`. The first start of a lone
node at another address than the default takes 1.75 s longer.
