# OL9. The functions of slots left no audit entry

Status: fixed. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed, and why.** Only the replication protocol's commands made one.

**Fix.** The three functions do too.

**Test.** `TestTheFunctionsOfSlotsAreAudited`.
