# A6. Clients waited 12 to 24 s for an executor that had lost its majority

Status: fixed.

**How it showed.** The executor's region kept one link. Clients at the other end of it got `40003` or `57P03` after 12 to
24 s, though their own node was well.

**Cause.** A gateway waited for as long as the executor answered, even once it had said that it had no time.

**Fix.** The gateway then cancels its shipments, and sends those that the executor confirms as withdrawn to the next one.
The rest get `40003` after a second. An executor with no time takes no shipment.

**Test.** `TestGroupsLeaveAnExecutorThatHasNoTime` in `sim`.

**Cost.** None.
