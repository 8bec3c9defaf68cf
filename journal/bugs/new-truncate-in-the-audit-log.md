# TRUNCATE of a chosen table made two entries in the audit log, and neither said what was done

Status: fixed.

**How it showed.** Beside its `schema` entry, the statement made two of the kind `write`, each with no `command`.

**Cause.** The triggers before and after a TRUNCATE are two plans, and each logged the write. The names of commands
lacked that one.

**Fix.** Only the second plan logs it, as `TRUNCATE`. A partitioned table has such an entry for each partition too.

**Test.** `TestTheEntryOfATruncatedTableSaysWhatWasDone` in `server/node`.

**Cost.** None.
