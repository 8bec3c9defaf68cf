# Two processes on copies of one folder both served and voted

Status: fixed.

**How it showed.** On real processes. A node was frozen, a copy of its folder was started on another machine, and the first
was thawed, as when a machine is given up for dead. Both were ready, and both took part as the same node, with no warning.
The first lacked the entries that the second had acknowledged, so it was an old disk that did not know it.

**Cause.** [Boots](r1-old-folder-votes.md) are checked only when a process starts, and the transport took whichever run had
answered last for the newest. The guide says never to run two copies, and nothing saw to it.

**Fix.** A peer remembers a node's earlier runs. Once a later one has taken part in replication, it turns those away, and they
exit and say why. So a machine exits that wakes up after its successor has been at work. Of a healthy node and a stray copy
that is started beside it, either may be the one to exit; the copy recovers as any old disk does.
The memory is the peer's process's, so the rule of the guide stays: peers that have
all restarted since, or are cut off together with the first process, cannot tell.

**Test.** `TestARunIsTurnedAwayOnceALaterOneHasTakenPart` in `network/transport`, and
`TestANodeExitsIfAPeerCallsItOutdated` in `server/node`. The simulator cannot run a node twice.

**Cost.** Protocol: one more reason for a refusal.
