# GA1, GA4. A call to a dead member's address reached another cluster

**Status:** fixed. Release 0.1.0 has both.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A node died during `backup --direct`, and a node of another cluster got its address. The backup finished and verified, with 26,677 of 40,000 rows, and 133 of the other cluster's.
In the same way, `node drain ID` of a dead node drained the other cluster's node of that number.

**Cause.** Peers name their cluster in the handshake, but calls did not. Only the archiver had a guard of its own.

**Fix.** A call's hello may name a cluster, and a node of any other refuses it before a handler runs. Every call to a member's address goes through `memberDialer`, which names it. That covers backups, drains, signals, vitals and the
shares of index builds. The client of `backup` and `restore` keeps to the cluster that first answered it. Work that is passed on also carries the cluster's id in its request, since a stranger that runs 0.1.0 checks only that.

A test of that fix found that a drain still reached a stranger that ran 0.1.0 (HB4). So a node now asks for the cluster at an address before it passes a drain on. Such a stranger can still be sent a signal for a session, or a share of an index build, in the two seconds
for which the dead member counts as live.

**Tests.** `TestACallThatNamesAClusterReachesNoOther`, `TestNoCallReachesAnotherClusterAtAMembersAddress` and `TestNoWorkIsPassedOnToAnotherCluster` fail without the fix.

**Cost.** About 50 bytes in each call.
