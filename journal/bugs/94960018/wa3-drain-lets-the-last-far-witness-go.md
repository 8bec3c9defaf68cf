# WA3. A drain let the last far witness go

Status: fixed. An independent test of the witnesses found it.

**How it showed.** `node drain` said that the only node of the second region could be stopped. With `--witness-in-another-region`, the cluster then took no write until it was back.

**Cause.** The check counted replicas and time servers, and knew nothing of witnesses.

**Fix.** The others now [go on alone](wa1-recover-never-ends-the-wait.md), and the node's farewell ends its loans, so they do not wait. Until an upgrade is finalized they cannot, so a node that has the explicit flag then refuses such a drain.
It takes its own flag for that of the others.

**Cost.** None.

**Tests.** `TestTheRegionWithMostSeatsGoesOnAlone` in `sim`, and `TestADrainKeepsTheLastFarWitnessUntilTheUpgradeIsFinalized` in `server/admin`.
