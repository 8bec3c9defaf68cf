# WA2. A node without witnesses said that it was ready

Status: fixed. An independent test of the witnesses found it.

**How it showed.** Three nodes with `--witness-in-another-region` lost the only node of their second region. Every statement failed after 10 s, while `/health/ready` said 200 and `status` said "ready".

**Cause.** Readiness asked only whether the node had time.

**Fix.** Those nodes now [go on alone](wa1-recover-never-ends-the-wait.md). And a node whose rounds have not ended for five seconds, for any reason, is cut off: `/health/ready` and `status` give the reason. It goes on asking by itself, since no client may come to it.

**Cost.** None.

**Test.** `TestANodeWithoutAFarWitnessIsNotReadyBeforeFinalize` in `sim`.
