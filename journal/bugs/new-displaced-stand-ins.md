# An old disk beside two hidden stand-ins could lose a commit

Status: fixed.

**How it showed.** In the simulator, on purpose. Two machines start without their disks, and are replaced by stand-ins. A
commit reaches only those two and a third node. Then the two disks are mounted over the stand-ins' folders, and the third
is put back to an older copy. The stand-ins were displaced, and the range went on without the commit.

**Cause.** [R2's fix](r2-empty-folders-remove-a-majority.md) removed a hidden stand-in if a range was stuck without that. It
was the one removal that had no [roll call](r8-replaced-disk-and-two-reboots.md), since the range had no leaseholder to ask.
It took the hidden folders for the two lost disks, and so the rebooted one for sound.

**Fix.** Nothing is displaced any more. The three nodes that run have, bit for bit, what they would have after a plain reboot
with no such commit, so they wait in both cases, as in [K33](k33-three-replicas-gone-or-rebooted.md). `status` and the
waiting node's log say what to do: unmount the disks, start the stand-ins again, and then mount one disk at a time.

Most of what displacement did is now done safely. If disks are mounted in turn, the register has a majority when the first
stand-in goes. It used to stay only because it was a learner in a range that had stopped, where no leaseholder could answer
the roll call. Now voters can answer for such a range: if there is no majority without them, and their logs have no change
of members, the learner has never voted. Voters that had been replaced before it joined are not needed for that.
And a new node is sent the first range before any other. On real processes the register had waited behind a large range, and
so had no majority when it was needed.

**Test.** `TestAnOldDiskBesideTwoHiddenStandInsLosesNoCommit`, `TestThreeMachinesRebootWithoutTheirDisksAndThenWithThem`,
`TestStandInsAreHiddenInTurnAndNoOperatorIsNeeded`, `TestTheRegisterIsRebuiltBeforeOtherRanges` and `TestALearnerThatMayHaveVotedIsNotReplaced` in `sim`, with planted
bugs. Random runs have the episode `stand-ins`.

**Cost.** Availability: if stand-ins that vote are hidden while a third machine is down and then reboots, their ranges wait until the folders
are back, or for `regionfast recover`. Protocol: one more answer to a roll call, and one call less.
