# A read after an INSERT waited for witnesses

Status: that trip is gone, and those of a read after an UPDATE stay. An independent test of the fixes of locks gave the lead.

**How it showed.** A routine's loop of 25 times "update, then read" from a far region took 2.5 s, against 0.2 s on 94960018. That was one run, with leases that were not pinned, and it has not been repeated.

**The trips of one turn,** counted from the code:

| Trip | On 94960018 | Why it stays |
| --- | --- | --- |
| The UPDATE's lock | yes | |
| The clock's witnesses | no | The gateway may have been stopped with its clock while it waited. Its new snapshot would then be below the last holder's commit. |
| The check of earlier reads | no | The snapshot moves only if they still hold. |
| The read | yes | |

94960018 skipped the two because the transaction had written, which was [UA14](ua14-reads-under-a-lock-miss-its-last-holder.md). The witnesses are in other regions if the gateway is alone in its own, even when it leads the rows.
One such round for each turn would explain the 2.3 s. To take all the locks first pays for it once.

**What was not needed.** A read also waited for witnesses after the lock of a new key or the check of a parent, although [those bind no read](../../reads-under-a-lock.md). It now waits only for locks that do.

**Not tried.** The round could run beside the check and the read, which would be repeated only if it showed a stop. That hides the round for far rows, but not for near ones.

**Test.** `TestOnlyALockThatBindsAReadMakesItWaitForWitnesses` in `sim` counts the rounds, and fails without the fix.
