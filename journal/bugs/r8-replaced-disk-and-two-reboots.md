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

**Test.** `TestTwoRebootsDuringARebuildStopNoRange`, `TestABlackoutDuringARebuildNeedsNoOperator` and
`TestOldCopiesThatNameARemovedVoterAskEveryNode` in `sim`, with planted bugs, and
`TestAPollThatSkipsANodeIsAnsweredOnlyByThoseWhoIgnoreIt` in `kv/replica`. Half of the random `wipes` episodes now cut the
power as soon as the wiped nodes have been replaced.

**Cost.** Protocol: a poll has a body. Two old disks beside a removed voter are three lost disks, and may now lose a commit
where they used to wait.
