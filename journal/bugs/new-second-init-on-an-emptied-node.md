# `init` on an emptied node that reached no other founded a second cluster

Status: partly fixed.

**How it showed.** A node of a running cluster was emptied and cut off, and `init` was run on it, as a script that sets up
machines might. It succeeded with a warning, and the new cluster took commits at the old node's address.

**Cause.** Addresses in `--join` that did not answer were taken for nodes that had yet to be started.

**Fix.** `init` fails if half of them do not answer, and the network has lost the probe to any. If they all refuse the
connection it still succeeds, and no rule can do better with the same commands. An empty folder, the same flags and
refused connections are also all that the first node of a new cluster has, when it is initialised before the others are
started. The guide allows that, and scripts rely on it. Whatever refuses the one refuses the other. A new flag for founding
alone would end the bug, and break those scripts; we chose not to. Nor does the machine's stamp page help: a reboot wipes it.

The two clusters never mixed, as a connection names its cluster. But the second went on serving when the first came back, and
it was the first one's nodes that exited, for having a stranger in `--join`. Now they stay, and the second cluster stops within a
second or two, says why, and keeps its folder (`server/node/otherclusters.go`). It is known by this: the first has had a
member at its address, and it has had none at theirs. It stops only if as many of those answer as it has members itself, so
that one forgotten folder cannot stop a cluster that was founded anew on purpose.

**Test.** `TestInitFoundsNothingOnANodeThatIsCutOff` and `TestASecondClusterStopsOnceTheFirstIsBack` in `server/node`.
`TestInitFoundsNothingWhileTheOtherNodesAreDown` is expected to fail.

**Cost.** A new cluster cannot be founded while most of its machines are switched off, unless `--join` leaves them out. A
cluster with no more members than it has strangers in `--join` probes those once a second. Protocol: two fields in a probe.

**Known issue.** `regionfast init` on an emptied node founds a second cluster, with a warning, if the processes at all its
other `--join` addresses are down. It serves until they are back, and its commits are not theirs. Run `init` once, and not
from a script that runs at each boot.
