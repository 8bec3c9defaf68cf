# R2. Three nodes that started without their disks were removed for good

Status: fixed.

**How it showed.** Three machines booted before their disks were mounted. Each joined as a new node, and a range lost
its majority for ever, although no disk was lost.

**Cause.** An admission removed whoever had the applicant's address, and needed only the range of the register.

**Fix.** `admin.Steward` judges the replacement inside the register's transaction, after asking every live node how it
is. The applicant waits, and is told why, unless time and each of its predecessor's ranges have a majority of real votes
without it (see R4). It also waits if it names another region and the old one cannot spare a node: a forgotten
`--region` removed a region without `--accept-reduced-safety`.

That was not enough if the machines also rebooted. Mounting the disks hid the folders of the two stand-ins that had been
admitted. The third machine was in doubt and waited for them, and they could not be replaced without it. For a while such a
stand-in was removed with no transaction, which [could lose a commit](new-displaced-stand-ins.md). Now it is replaced
while the register still has a majority, or else waited for.

**Test.** `TestThreeMachinesRebootWithoutTheirDisksAndThenWithThem`,
`TestAThirdUnmountedDiskIsNotReplaced`, `TestThreeUnmountedDisksAtOnceAreNotAllReplaced` and
`TestANodeOfAnotherRegionDoesNotReplaceARegionsLast` in `sim`. Random runs have the episode `unmounted`.

**Cost.** A replacement takes a round trip more, or 1.3 s if its predecessor has just died, and has a transaction to
itself. A third replacement waits for the first to be filled.
