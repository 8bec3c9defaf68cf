# LA6. Long statements on a hot row choke the executor

**Status:** open.

**Who found it.** An independent test of the system at its limits.

**How it showed.** A hundred sessions each changed a busy row and then ran a long query in the same transaction. One node after another became full, and another role's transfers on other rows waited 25 s.

**Cause.** By reading, `Session.bulkLine` never lets a shipped transaction rest, even one that nobody waits for. So all gateways' long work runs on one node at full priority, and the retries then go to the next. [The design](../../busy-accounts.md) has the planned fix.

**Test.** `TestALongStatementIsBulkWorkEvenIfItIsShipped` in `sql/session` is expected to fail. It shows the cause, with no load.
