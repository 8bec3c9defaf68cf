# WA1. `recover` never ended the wait for a far witness

Status: fixed. An independent test of the witnesses found it.

**How it showed.** Nodes had `--witness-in-another-region`, and all regions but one were lost. `recover` reported success, but every statement failed with `57P03`, and so did `region remove`.

**Cause.** A round needed an answer from another region as long as one had a member, and to remove a member is a transaction.

**Fix.** A region with three seats does without that answer [once its loans to the others have run out](../../witness-in-another-region.md#it-becomes-the-default). After `recover` the survivors have the seats.

**Cost.** New forms of three messages, under version 26. Until an upgrade is finalized, a node with the explicit flag still waits, and says that it must be restarted without the flag.

**Tests.** `TestTheLastRegionGoesOnAloneAfterAnOverride` and `TestTheRegionWithMostSeatsGoesOnAlone` in `sim`.
