# DK3. With the audit log on, a nearly full disk refused DROP

Status: fixed. Found by an independent test of storage on small file systems.

**How it showed.** DROP, TRUNCATE and a DELETE from the audit log all got `53100`. So did the `ALTER SYSTEM` that would turn the log off.

**Cause.** Each has its entry in its own transaction. The audit log's range saw only a new row, and refused it.

**Fix.** The gateway flags a transaction that has other writes beside its entries (`kv/diskuse`). The entries are then taken, and
the other writes are judged by their own ranges. That covers a DELETE from an audited table too. A large entry is judged as a deletion is.
Entries with no other write, such as those of logins, still wait for room, so that they cannot take what a DROP needs.

**Test.** `TestAFullDiskTakesTheAuditEntriesOfWhatMakesRoom` in `server/node` fails without the fix.

**Cost.** A flag of a prepare, in protocol 24, and a look at a transaction's items up to its first new row.
