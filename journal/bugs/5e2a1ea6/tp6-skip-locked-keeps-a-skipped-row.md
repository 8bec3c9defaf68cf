# TP6. SKIP LOCKED keeps the lock of a row that it has skipped

Status: fixed. An independent test of the fixes of locks, sequences and queries found it. It came with [the fix of KB24](kb24-locks-keep-too-few-out.md).

**Promise.** A claim locks a row that it does not return for one round trip at most.

**Steps.** A holds row 1 `FOR KEY SHARE`. A worker's `LIMIT 1 FOR UPDATE SKIP LOCKED` returns row 2. A commits. An UPDATE of row 1 waits until the worker ends,
and other workers skip that row. It does not wait in PostgreSQL, or if A has used `FOR SHARE`.

**Cause** (read). `lockKeysOf` counts the row as skipped if its key is, but does not give back the row's own lock.

**Fix.** It gives the row's lock back, unless the transaction had a claim on that row before. So does a `NOWAIT` that fails at the key.

**Same mistake.** The new test showed that the fast path for a busy queue locked no keys at all. From a plan's second run on, `FOR UPDATE SKIP LOCKED` returned a row that another held `FOR KEY SHARE`.

**Cost.** One message for each such row, for which nobody waits. A claim from a busy queue takes a second trip if its table has ever seen `FOR KEY SHARE`.

**Test.** `TestSkipLockedLeavesARowWithASharedKeyUnlocked` in `server/node`.
