# OL14. The audit log lacked a restore, and the failures of operators' functions

Status: fixed. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed.** A restored cluster had no entry for its `restore`, although the backup had the log on. A `set_home` that failed with `22023`
had the entry of one that succeeded. So had the functions of slots, and a split that failed had none.

**Cause.** A restore announces itself to an empty cluster, whose log is off. The functions wrote their entries before their work, and nothing afterwards.

**Fix.** The node that finishes a restore reads the restored catalog, and then makes an entry. A function that fails makes a second one with its error.

**Tests.** The end of `TestTheAuditLogShowsWhoDidWhat`, and `TestAnOperatorsFunctionThatFailsSaysSoInTheAuditLog`. Both were seen to fail without the fix.

**Cost.** The restore's entry has its role and address, but not its arguments.
