# JB2. A sound node that was upgraded again set its data aside

Status: fixed before any release had it. Found by an independent test of the fix of [DA7](da7-old-pair-brings-its-rows-in.md), which caused it.

**How it showed.** The new build was tried on node 1 and then on node 2, and each went back to 0.1.0. Node 2 was rebooted. When both were upgraded again, node 2 reported two histories, and fetched all its data anew.

**Cause.** Node 2 had noted its trial run, but not its later boot on 0.1.0. Node 1 had the boot, but not the trial. That is how a machine looks that has been put back.

**Fix and cost.** They are those of [JB1](jb1-second-roll-locked-a-node-out.md): no runs are noted until the upgrade is finalized.

**Test.** `TestANodeThatIsUpgradedAgainKeepsItsData` in `cluster/fork`, and the random model that JB1 names.
