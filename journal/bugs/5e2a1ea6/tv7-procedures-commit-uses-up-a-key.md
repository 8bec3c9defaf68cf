# TV7. A COMMIT in a DO block uses up a lone idempotency key

Status: fixed. [An independent test of the fixes of statements and locks](test-of-statements-and-locks.md) found it, on one node with no fault.
[The fix of SL11](sl11-held-cursor-uses-up-a-key.md) misses it, and 5e2a1ea6 has it too.

**Promise.** A transaction with no BEGIN that sets a key, and neither uses a table nor notifies, fails with `25P01` and leaves the key unused.

**Steps.** Run `DO $$ BEGIN PERFORM set_config('regionfast.idempotency_key', 'k', true); COMMIT; END $$`. It succeeds, and the first payment under `k` gets `23505`.
Without the COMMIT, the block is refused and the payment is made.

**Cause** (read). A routine's COMMIT does not call `refuseLoneKey`.

**Fix.** It does now, as a client's COMMIT does.

**Cost.** One comparison in a routine's COMMIT.

**Test.** `TestARoutinesCommitCannotUseUpAKeyByItself` in `sql` fails without the fix.
