# Full nodes that have rebooted do not count for a range that split off while they were full

Status: open.

**How it showed.** In 2 of 120 seeds of a fuzzer. Two followers were full, missed a split, and rebooted. Long afterwards a
third node was lost, and the new range stopped.

**Cause.** A full node takes no snapshot until its range needs it. A replica that is older than the reboot starts in doubt,
since an old disk may have forgotten it. By then there is no majority to clear it: [K33](k33-three-replicas-gone-or-rebooted.md).

**Fix.** None has been tried. A leader could vouch for a member that has no replica yet, in that node's log.

**Test.** `TestFullNodesThatRebootedLongAgoCountForARangeThatTheyMissed` in `sim` is expected to fail.

**Cost.** None.

**Known issue.** While two nodes' disks are full, a reboot of both leaves some ranges unable to spare a third node: they
wait until it is back. No commit is lost. Give full disks room first.
