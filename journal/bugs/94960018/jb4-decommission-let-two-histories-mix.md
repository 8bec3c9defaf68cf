# JB4. Decommissioning a machine that had been put back let two histories mix

Status: fixed. Found by an independent test of [the guard against a second history](../../second-histories.md). Earlier builds have no such guard, and crash too.

**How it showed.** C was put back beside A and B, while D and E were down with commits that only they had. Two nodes joined, and C was decommissioned. When D and E returned, they were let in.
Up to five of six nodes died of "a follower acknowledges an entry that its leader lacks", or the commits were gone with no word.

**Cause.** C's runs were the only evidence of the fork, and every node dropped the runs of a removed member.

**Fix** (`cluster/fork/removals.go`). A node keeps them until it has found each of the 32 oldest members sound since it noticed the removal. A node that joins later learns them in its handshakes. At most eight removed members are kept.

D and E then stay out, keep their folders, and warn that they "do not have one history" with the others. They do not set their data aside by themselves. That is decided only where the machine that was put back is met, and it is gone.

**Cost.** While a member is away, removed members take an equal share of the runs that are kept. One among five lowers each node's from 19 to 16.

**Tests.** `TestTwoHistoriesStayApartAfterTheMachineThatWasPutBackIsRemoved` in `cluster/fork`, and the two tests of the bounds beside it.
