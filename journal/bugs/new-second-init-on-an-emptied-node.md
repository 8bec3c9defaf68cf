# `init` on an emptied node that reached no other founded a second cluster

Status: fixed, by [the rule of V5](v5-emptied-node-founds-a-cluster.md). This page has the earlier attempts.

**How it showed.** A node of a running cluster was emptied and cut off, and `init` was run on it, as a script that sets up
machines might. It succeeded with a warning, and the new cluster took commits at the old node's address.

**Cause.** Addresses in `--join` that did not answer were taken for nodes that had yet to be started.

**Fix.** `init` fails if half of them do not answer, and any of those may be running: the network has lost the probe, or the
node has turned it away. The latter was missed at first. A machine that was set up again with other certificates, or with none,
founded a second cluster beside one that was up, and never learned of it.

It also fails if half of them refuse the connection for three seconds, and the machine has a stamp page that names this data
folder. The folder has then held a member, and was emptied since the last reboot. The error names the page, which an operator
removes if that cluster is gone for good. At first a symbolic link to the folder, or repeats in `--join`, got round that.

After a reboot, on another machine or in another folder, `init` still succeeds. An empty folder, the same flags and refused
connections are also all that the first node of a new cluster has, when it is initialised before the others are started. That has always worked, and
scripts rely on it. Whatever refuses the one refuses the other. These were weighed, and each breaks such scripts:

- Demanding an answer from most of `--join`, with a new flag for founding alone. That would end the bug.
- Succeeding, but serving no SQL until most of them have answered. The scripts go on to load a schema.
- Counting a connection that is closed without an answer, or a name that cannot be looked up. A proxy, and the name server of
  a network of containers, do just that for a node that has yet to be started.

The two clusters never mixed, as a connection names its cluster. But the second went on serving when the first came back, and
it was the first one's nodes that exited, for having a stranger in `--join`. Now they stay, and the second cluster stops within a
second or two, says why, and keeps its folder (`server/node/otherclusters.go`). It is known by this: the first has had a
member at its address, and it has had none at theirs. It stops only if as many of those answer as it has members itself, so
that one forgotten folder cannot stop a cluster that was founded anew on purpose.

**Test.** `TestInitFoundsNothingOnANodeThatIsCutOff`, `TestInitFoundsNothingOnANodeThatTheOthersTurnAway`,
`TestInitFoundsNothingInAFolderThatHasHeldAMember` and
`TestASecondClusterStopsOnceTheFirstIsBack` in `server/node`.

**Cost.** A new cluster cannot be founded while most of its machines are switched off, or have the wrong certificates,
unless `--join` leaves them out. To found one alone in a folder that was emptied, one must first remove its stamp page. A cluster with no more members than it has strangers in `--join` probes those once a second.
Protocol: two fields in a probe.
