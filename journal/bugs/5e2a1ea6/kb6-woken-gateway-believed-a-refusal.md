# KB6. A woken gateway reported a commit as failed

Status: fixed.

**Found by** reading the code, and admitted in the guarantees. An independent review's case on real processes did not show it, since the
refusal must be read before any ping.

**How it showed.** In the simulator a gateway sends its prepares, hears nothing, and stops with its clock. Others commit the attempt, and
later forget it. The gateway wakes, sends its prepares again, and is refused. It took that for proof that the attempt had failed.

**Cause.** `checkRemembered` judged by the gateway's own clock whether the attempt was old enough to have been forgotten.

**Fix.** If any prepare was sent twice, it judges by a time that was [witnessed](../../stopped-clocks.md) after the refusal. A range
that has had only one copy cannot have forgotten another, so an ordinary refusal waits for nothing.

The other remedy was for a range to say that a prepare is below its threshold for outcomes, and for that to be `40003`. That threshold
is only seconds old on a busy range, so late prepares in a failover would have become `40003` too.

**Test.** `sim.TestASweptCommitOfAWokenGatewayIsNotReportedAsRefused`, which was seen to fail without the fix.

**Cost.** One trip to the witnesses, for a commit that was both sent again and refused.
