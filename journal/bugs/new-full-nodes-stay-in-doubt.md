# Full nodes that had rebooted did not count for a range that split off while they were full

Status: fixed.

**How it showed.** In 2 of 120 seeds of a fuzzer. Two followers were full, missed a split, and rebooted. Long afterwards a
third node was lost, and the new range stopped.

**Cause.** A full node takes no snapshot until its range needs it. A replica that is older than the reboot starts in doubt,
since an old disk may have forgotten it. By then there was no majority to clear it: [K33](k33-three-replicas-gone-or-rebooted.md).

**Fix.** A full node that is greeted for a replica which it does not have asks the leader for the usual proof, an entry
that commits without it. It keeps the result in its log, where the replica finds it when it is started.

**Test.** `TestFullNodesThatRebootedLongAgoCountForARangeThatTheyMissed` in `sim`, with a planted bug.

**Cost.** One empty entry for each such range after a reboot.
