# TP7. While old keys are deleted, an open transaction stops every payment

Status: fixed. An independent test of the fixes of locks, sequences and queries found it. It came with [the fix of TJ1](tj1-keys-pass-no-gate.md).

**Promise.** A batch job finishes on a busy table. An idle writer of other rows holds up neither the job nor the payments, as in PostgreSQL.

**Steps.** Eight clients send whole payments with idempotency keys. Another deletes 100 old keys each second. Four sessions, 1.5 s apart, each begin a transaction,
set a key, insert a row, and stay idle. No payment committed for the remaining 28 s, in two runs of two, and likewise with batches of 1,000.
If the open transactions have no key, the longest pause is 0.1 s. So it is in 5e2a1ea6, where the batches fail instead.

**Cause** (read). A batch closes the gate of the keys for 4 s, so a transaction that sets a key meanwhile shares that gate's lock until it ends.
The next batch's `LockAtOnce` waits for that share, and every payment with a key waits behind the batch.

**Fix.** A job that has not asked for its lock takes the gate from those who share it, after a second or two, as a schema
change does. They get `40001`, as the manual says of any writer under way. That holds for every table.

**Test.** `TestAJobDoesNotWaitForAnIdleWriterThatSharesTheGate` fails without the fix.
