# An old disk beside two hidden stand-ins can lose a commit

Status: partly fixed.

**How it showed.** In the simulator, on purpose. Two machines start without their disks, and are replaced by stand-ins. A
commit reaches only those two and a third node. Then the two disks are mounted over the stand-ins' folders, and the third
is put back to an older copy. The stand-ins are displaced, and the range goes on without the commit.

**Cause.** [R2's fix](r2-empty-folders-remove-a-majority.md) removes a hidden stand-in if a range is stuck without that. It
is the one removal that has no [roll call](r8-replaced-disk-and-two-reboots.md), since the range has no leaseholder to ask.
It takes the hidden folders for the two lost disks, and so the rebooted one for sound.

**Fix.** A stand-in now stays if the directory says that all the voters which are sure of their disks were behind. That
leaves the last two or three seconds, and a cut that also keeps the directory's news from them. Nothing can close those:
the three nodes that run have, bit for bit, what they would have after a plain reboot with no such commit. So the choice
is to displace in both cases or in neither. In neither, three machines that reboot before their disks are mounted need
`regionfast recover`, which takes the same risk. A stand-in also stays, and `recover` is needed, if some range had only
just split off and has never had a leader.

**Test.** `TestStandInsAreNotDisplacedWhileTheOthersAreKnownToBeBehind` in `sim`, with a planted bug.
`TestAnOldDiskBesideTwoHiddenStandInsLosesNoCommit` is expected to fail.

**Cost.** Availability: in the case that is mended, the range waits for `recover`.

**Known issue.** Two nodes that joined in place of unmounted disks count as two lost disks once those are mounted over
them. If a third disk is put back to an older copy just then, a commit that only those three had is lost with no warning.
