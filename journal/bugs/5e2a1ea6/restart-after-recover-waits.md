# A lone survivor that is restarted after `recover` waits again

Status: the wait is meant, and the manual now says so. An [independent test](test-of-upgrades-archives-and-recover.md) left it as a lead.

**How it showed.** Two of three nodes were killed, and the third served again after `recover`. It was then stopped and started, with the others not yet removed.
It did not serve in 30 s. Its log named the missing nodes and `recover`, but blamed "a reboot or a move". After a second `recover` it had both rows, one of them from after the first. That was one run.

**Cause** (read). The survivor holds a majority of the seats. Such a node waits for every member at a cold start (`mayHaveBeenLeftBehind` in `cluster/clock`),
since it looks just like [a founder's old copy](kb69-a-founders-copy-serves-alone.md). A note of the recovery in its folder would be in any later copy of that folder too.

**What changed.** The log speaks of a restart, and the manual says to remove the missing nodes first.

**Test.** `TestALoneSurvivorOfAnOverrideRestartsWithNoOperator` in `sim` is expected to fail. A fix must still keep such a copy from serving,
which `TestTheFoundersFormerMachineIsNotItsOwnQuorum` demands.
