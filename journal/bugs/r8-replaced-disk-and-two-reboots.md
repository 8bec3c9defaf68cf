# R8. One replaced disk and two reboots stopped a range for ever

Status: fixed.

**How it showed.** A node was emptied and joined again. While it was being filled, two other machines rebooted. All five
nodes then ran, and the range waited for the node that the cluster had removed. After a blackout, time waited for it too.

**Cause.** A poll waited for every voter, and a cold start for every seat's holder, removed or not.

**Fix.** Neither waits for a removed node. Its disk can never be used again, so it is one of the two that may be lost, and
each commit is on a sound disk among the rest. Two more rules make that safe:

- The node may have left in good order, long after an old copy was taken, and then uses up nothing of the allowance. The
  range has other voters by now, whom the copy does not name. So a poll or a cold start that skips a node asks every member.
- The node may still run, and lead. So a poll names whom it skips, only a node that knows of those removals answers, and
  no replica hears from a removed node.

That first fix let two old disks beside a removed voter lose a commit, where they used to wait. A commit was on three
disks. One was wiped, and replaced within two seconds, while the directory still said that the other two followers kept
up. Then the two that had it went back to older copies. No poll can tell that from the case above, so the difference is
made beforehand: a replacement or a removal now waits for a roll call (`kv/replica/rollcall.go`), in which the leaseholder
of each of the node's ranges shows that a majority without it has all that it can have had. Until then it is a member,
and polls wait for it.

**Test.** `TestTwoOldDisksBesideAWipedOneLoseNoCommit`, `TestTwoRebootsDuringARebuildStopNoRange`,
`TestABlackoutDuringARebuildNeedsNoOperator` and
`TestOldCopiesThatNameARemovedVoterAskEveryNode` in `sim`, with planted bugs, and
`TestAPollThatSkipsANodeIsAnsweredOnlyByThoseWhoIgnoreIt` in `kv/replica`. Half of the random `wipes` episodes now cut the
power as soon as the wiped nodes have been replaced.

**Cost.** Protocol: a poll has a body, and the roll call has two messages. A replacement or a removal takes one or two
round trips more, and waits until each of the node's ranges has a leaseholder to which that node is silent.
