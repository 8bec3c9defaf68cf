# TD1. A running machine's snapshot from before a reboot votes at once

Status: fixed. An independent test of [the fix of KB17](kb17-a-snapshot-voted-at-once.md) found it.

**How it showed.** An acknowledged row was lost for good, and all five nodes kept running. The machine had been put back
beside two nodes that had heard from it since its snapshot, which [the guarantees](../../../docs/guarantees.md) allow.

**To repeat it.**

1. Start five nodes, and take a snapshot of one machine while its node runs.
2. Reboot that machine, and wait until the cluster is healthy.
3. Kill two other nodes, commit a row, and kill the remaining three.
4. Resume the snapshot, and start the two nodes that lack the row. They serve without it.
5. Start the last two. The row is still gone.

No real virtual machine was used. The snapshot was a process under SIGSTOP with its folder and stamp page, so its clock went on.
The rebooted machine was a second process with a copy of the folder and no page. A proxy gave both one advertised address.

It showed in 5 of 5 runs, and in one run of 5e2a1ea6. The row stayed in two runs with a mere restart in step 2, and in one
that put back only the disk.

**Cause** (read). A start in recovery draws a new upper half for its beats. `Beats.Hear` then replaces the old beat, and
`isAhead` compares only beats with equal halves, so `Beats.Check` lets the snapshot go on. The transport refuses an outdated
run too, but a peer forgets those when it restarts. [TH2](th2-snapshot-from-before-the-upgrade-votes.md) has another way to a new half.

**Test.** `TestARunningSnapshotFromBeforeARebootIsNoticed` in `disk/syncstamp` fails without the fix.

**Fix.** The upper half of a beat is now the node's boot, which rises with each reboot, and whole beats are compared. A node
that has started in recovery is behind nobody until its first beat.

**Cost.** One old copy in 4,096 may start in recovery twice.
