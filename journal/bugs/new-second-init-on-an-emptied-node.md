# `init` on an emptied node that reached no other founded a second cluster

Status: partly fixed.

**How it showed.** A node of a running cluster was emptied and cut off, and `init` was run on it, as a script that sets up
machines might. It succeeded with a warning, and the new cluster took commits at the old node's address.

**Cause.** Addresses in `--join` that did not answer were taken for nodes that had yet to be started.

**Fix.** `init` fails if half of them do not answer, and the network has lost the probe to any. If they all refuse the
connection it still succeeds. That is just how the first node of a new cluster finds the others before they are started,
and founding a cluster of one that then grows is supported. Only a flag for that case could tell the two apart.

**Test.** `TestInitFoundsNothingOnANodeThatIsCutOff` in `server/node`. `TestInitFoundsNothingWhileTheOtherNodesAreDown` is
expected to fail.

**Cost.** A new cluster cannot be founded while most of its machines are switched off, unless `--join` leaves them out.

**Known issue.** `regionfast init` on an emptied node founds a second cluster, with a warning, if the processes at all its
other `--join` addresses are down. Run `init` once, and not from a script that runs at each boot.
