# SA1: the log of lock waits had passwords

**Who found it.** An independent test of privileges, policies and logs.

**How it showed.** `CALL reset_login('teller', '...')` waited for a lock, or was waited for. `log_lock_waits` and `regionfast.lock_waits` kept its text.

**Cause.** Only the slow log knew that a routine had come to set a password, and a waiter may not have come so far.

**Fix.** [One function](../../what-text-is-kept.md) hides the constants of any statement that can hand them to a routine.

**Cost.** Views and logs no longer show the arguments of calls.

**Tests.** `TestNoViewShowsWhatARoutineIsGiven`.
