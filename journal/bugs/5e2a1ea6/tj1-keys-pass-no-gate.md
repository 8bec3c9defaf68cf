# TJ1. Old idempotency keys could not be deleted in batches

Status: fixed. An independent test of the fixes of batch jobs found it.

**How it showed.** Beside payments, a DELETE of 1,000 old keys at a time got `40001` at every try. `LOCK TABLE` on the keys was granted, but kept no payment out.

**Cause.** A key was written through no gate, so a job could not lock that table either. A fence covers only the scan whose rows a statement changes.

**Fix.** A key passes its table's gate, as any row does.

**Test.** `TestLockTableKeepsOutTheWritersOfIdempotencyKeys` in `server/node`, which fails without the fix.

**Cost.** A payment with a key makes two more look-ups in memory. All such payments wait for a job that locks the keys, and join no group for 4 s afterwards.
