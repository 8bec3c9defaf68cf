# `recover` left a range in doubt if a survivor had dropped its replica

Status: fixed.

**How it showed.** In simulator seeds 160000850 and 160002577 with `-episode disaster`, a range had no leaseholder after
`recover`, although survivors had its rows.

**Cause.** A replica on a rebooted disk must poll the range's voters before it takes part. One that has dropped its
replica stays silent, since it cannot say what it had. That was waived only if most of the voters that the poller knew
were lost. Here those survived, and what was lost was their successor: the range that it had been merged into, or the
voters that it had moved to.

**Fix.** A poll that does without a lost voter also asks every other survivor, which may know the newer voters. And 10 s
after the operator's order, a node that has dropped its replica answers, if still nothing serves those keys. That counts
as a recovery that may have lost commits.

**Test.** `TestASurvivorAnswersThePollOfARangeWhoseSuccessorIsLost` and
`TestAPollWithoutLostVotersAsksTheOtherSurvivors` in `kv/replica`. The seeds pass.

**Cost.** During `recover`, a poll goes to all survivors.
