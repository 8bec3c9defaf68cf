# R1, K1. An old folder voted at once on its former machine

Status: fixed.

**How it showed.** A node moved to another machine, and later started on the first from the folder that it had there.
With the two replicas that had missed a commit it elected a leader, and the acknowledged row was gone for good.

**Cause.** The stamp page shows that a folder is the one that last ran on this machine. Nobody asked whether the node
had run anywhere else since.

**Fix.** The time servers are the witnesses (`cluster/clock/boots.go`). A start in recovery, which every start on another
machine is, takes a higher *boot*. Boots travel and are stored like the ceiling. A process has no time, and takes no
seat, until three seats that are not its own have stored its boot, or a cold quorum has. Its replicas neither vote nor
acknowledge before it has had time. A folder that meets a higher boot of its own node goes into recovery.

Why that is enough:

1. Whatever a later run promised, it promised after three other seats, or all five, had stored its boot.
2. A seat's new or restarted time server reads three other seats first, and stores their boots before it speaks. So one
   of any three speaking seats knows that boot for ever, as one knows the ceiling.
3. The old folder gets time only from three speaking seats, or from a cold quorum. Its own seats count in a cold quorum,
   but the two others there cannot both be outside three of four. A node with three seats of its own asks every member.
4. A witness may itself be an old disk. If it knows that, it counts for nothing. If it too is back on a former machine,
   then of the two moves the earlier was stored by the other's old folder, or else both by the same three others. A node
   that hears of a boot above a witness's own does not count that witness (`memoryOf`).

Two other designs lost. Letting a page expire would put every node in recovery that was down for longer than a restart
takes, and three such nodes would stop a range. A majority of all nodes as witnesses can be lost with one large region.

**Test.** `TestAFolderOnItsFormerMachineElectsNobody`, `TestAFolderOnItsFormerMachineStartsNoTime`,
`TestTwoFoldersOnTheirFormerMachinesStartNoTime` and `TestTheFoundersFormerMachineIsNotItsOwnQuorum` in `sim`, with
planted bugs. A third of the random `old-disks` episodes now move nodes to and fro.

**Cost.** Protocol: the clock's messages carry boots, about 40 bytes in a reply. The log has one more note, which an
older binary ignores. A restarted node acknowledges nothing until it has time: one round trip, or two and two syncs after
a reboot. A node that holds three seats, as in a cluster of two, needs every member to start.
